# Two tests that had been weakened

**A ring that arrives whole** had been judged by the mean of four seeds, since on an incremental night one seed gave anywhere from .67 to .89. The system was at fault. A ring's new nodes
agree on a partition by copying the highest of their random draws, and two hops do not reach all of a ring, so about a sixth of it went elsewhere. The step `spread_draws` adds two hops, at the cost of two small steps.
Four seeds gave .70, .83, .70 and .86 before, and .96 to .98 after. The test now asks 0.9 of every seed, where it first asked 0.7 of one.

**A few purchases among many views** had its margin lowered from .05 to .03. Here the old test was wrong. A relation's share *s* counts as *s*^¾, which for 3 purchases among 12 views raises the log odds by ln(4) / 4.
The loss turns that into a difference of cosines by the temperature. That is .049 at the warmest, and this graph trains at .102, which gives .036. Views that are literally 4^¼ times as heavy measured .034 to .041 in six seeds,
and the purchases .043 to .051. So .05 asked for 1.4 times what is promised, and passed only while the trainer overshot. The test now asks for the formula's figure and at least .04, of each of three seeds. It also compares with those heavier views:
purchases must count for at least as much, and for under .02 more. That holds the promised share from both sides, which the old test did not.
