# A clock that is days behind holds a sound run (au11, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): contradiction 16.

**How it shows.** With the client's clock three days behind, and no run for three days, an undated night was held for edges in the future. What a clock does to Dask and TLS is from docs/runs.md, and was not run.

**The cause.** Wrong times under a right clock look the same, and holding is the safe side. But only the client's clock is asked, where a bucket or the coordinator has another.

**The fix.** None was tried.

**The test** is the expected failure `test_a_clock_that_is_days_behind_holds_no_run`.
