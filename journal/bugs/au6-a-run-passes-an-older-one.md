# With no cluster, a run can pass an older one (au6, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P95.

**How it shows.** A live command whose snapshot takes over 30 s is passed. By the code, so is a silent one of another code version, and one that is in the way on a full disk. A run that was passed is held if it ends later.

**The cause.** `Turns` waits `GRACE_SECONDS` for a run that is not yet queued, although it may see that its command lives. The other three cases of docs/runs.md are runs that are given up, and so have had their turn.

**The fix.** None was tried.

**The test** is the expected failure `test_a_run_waits_for_an_older_one_that_is_still_taking_its_snapshot`.
