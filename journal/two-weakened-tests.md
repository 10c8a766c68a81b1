# Two tests that had been weakened

**A ring that arrives whole** had been judged by the mean of four seeds, since on an incremental night one seed gave anywhere from .67 to .89. The system was at fault. A ring's new nodes
agree on a partition by copying the highest of their random draws, and two hops do not reach all of a ring, so about a sixth of it went elsewhere. The step `spread_draws` adds two hops, at the cost of two small steps.
Four seeds gave .70, .83, .70 and .86 before, and .96 to .98 after. The test now asks 0.9 of every seed, where it first asked 0.7 of one.

**A few purchases among many views** had its margin lowered from .05 to .03. Here the old test was wrong. A relation's share *s* counts as *s*^¾, which for 3 purchases among 12 views raises the log odds by ln(4) / 4.
The loss turns that into a difference of cosines by the temperature. That is .049 at the warmest, and this graph trains at .102, which gives .036. Views that are literally 4^¼ times as heavy measured .034 to .041 in six seeds,
and the purchases .043 to .051. So .05 asked for 1.4 times what is promised, and passed only while the trainer overshot. The test now asks for the formula's figure and at least .04, of each of three seeds. It also compares with those heavier views:
purchases must count for at least as much, and for under .02 more. That holds the promised share from both sides, which the old test did not.

## A second reading of every test that has changed since 3bd8dba

A developer who wrote none of the changes read each one. One was weaker without cause, and is mended.

| Change | Verdict |
|---|---|
| The ring, and the few purchases | Stricter: .9 of each seed for a mean of .7, and at least .04 in three seeds, with an upper bound, for .03 in one. |
| The estimator's rows | Stricter. The limit and the four old rows are as they were. But the five new rows of one machine are those that its constant was fitted to, so they guard it and do not confirm it. |
| `verify --run=two` | As strict. The old line wanted exit code 0 from a home with a damaged run. The run is still checked, and a new test wants 1 of the home until the blob is back. |
| `no-fencing` | Sound. Only the planted bug and its pause changed, and not the rule that must catch it. |
| `test_simulation` | Stricter: the same equality, and the saved partitions' outputs must outlast faults too. |
| The stub of `inspect_last_night` | As strict. It is needed to reach the old refusal, and another test wants the unstubbed run to equal a full night. |
| The interrupted move | Sound. Only a write now moves the catalog, and the test still fails unless the interruption is reached. |
| The re-cut's threshold, .49 to .3 | Stricter on the re-cut, which must reach .3. Training now gives .48, which passed the old threshold. The gate is no more lenient: without the trainer's restraint of push, it gives .6181 as at 3bd8dba. |
| The recorder's choice of a run to verify | **Weaker, and mended.** It chose the run up to 30 s before the fault. Retention could take that run meanwhile, and the rule faults only exit code 0. It now chooses the latest such run as it strikes. |
| A contradicted duplicate, a bucket's local folder, an upgrade under a saved partition, a repeated run that was rolled back | Each asserted what a fix has changed. What replaces it asks as much of the new behaviour. |
| The length of a bucket's log, and the hole in it | Each commit now has two objects, so the limit is doubled and the hole takes both. |
| The README's length | Looser, with cause: known issues are not counted, so that none is left out. |
