# n33: a log's growth passed for a flood, and excused the loss of a quarter of it (partly open)

**Who found it.** A tester of the nightly run.

**How it showed.** A log grew by 5% a night. One night had a random 70% of its rows, and became current.

**The cause.** Its counts were like those of the oldest nights that the home remembered, so it seemed to end a short spell.

**The fix.** Lost edges are not excused if the log has only grown, by small steps and on at least three days, unless tonight's edges also return to an earlier night's.

**The test.** `test_a_log_that_grows_may_lose_many_rows_only_if_they_are_its_newest`.

**The cost.** A young home whose log has only grown may need a `promote` when its window first moves, if that takes over a fifth of its rows.

**Still open.** Without times, nothing shows that no window has moved. The same rule would then hold the end of a busy weekend in a short window. That case of the test is expected to fail.
