# n33: a log's growth passed for a flood, and excused the loss of a quarter of it (partly open)

**Who found it.** A tester of the nightly run.

**How it showed.** A log grew by 5% a night. One night had a random 70% of its rows, and became current.

**The cause.** Its counts were like those of the oldest nights that the home remembered, so it seemed to end a short spell.

**The fix.** Lost edges are not excused if the log has only grown, by small steps and on at least three days, unless tonight's edges also return to an earlier night's. It has since been [narrowed to each relation](n37-growth-was-judged-for-the-whole-graph.md).

**The test.** `test_a_log_that_grows_may_lose_many_rows_only_if_they_are_its_newest`.

**The cost.** A young home whose log has only grown may need a `promote` when its window first moves, if that takes over a fifth of its rows.

**Still open.** A log without times is not held. That case of the test is expected to fail.
We tried the same rule on the sketches of such a relation. It held that case, and changed no verdict in the other tests of the checks.
But it held a young home's sound night on which a window of two weeks, trimmed once a week, lost its oldest 30%. Without times, the oldest rows are like any others, so no rule can tell the two apart.
