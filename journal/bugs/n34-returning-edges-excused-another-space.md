# n34: edges that returned excused vectors of another space

**Who found it.** A tester of the nightly run.

**How it showed.** A fresh run with a new table was promoted while a night without that table was under way. The night became current, though its vectors had nothing to do with the promoted run's.

**The cause.** That of [n31](n31-returning-rows-excused-wrong-ids.md). Its edges were closer to the night before than to the fresh run, and that excused unrelated vectors too.

**The fix.** A run that does not follow on from the current one is never excused. One that could not continue it is excused only if the current run itself drifted too far or started afresh.

**The test.** `test_edges_that_return_excuse_unrelated_vectors_only_after_a_leap`.

**The cost.** A sound night needs a `promote` if a wreck was promoted while it was under way, or if it has to start afresh after a wreck that hardly drifted.
