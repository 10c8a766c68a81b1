# A repeated rollback went back twice (K40)

**Found by** an outside reading of [the journal](../delivery-in-the-catalog.md).

**How it showed.** A `rollback` that cannot reach a place exits 1, though readers have gone back. A script that repeated it went back once more.

**The cause.** A repeat looks like a second request.

**The fix.** While a delivery of a run that the last rollback left is not stopped, a plain `rollback` changes nothing, and asks for the run's ID.
The paused writer can still mark until a rollback reaches its place. Nothing that cannot reach the place can prevent that, and the exit code says so.

**The test** is `test_a_script_that_repeats_a_failed_rollback_does_not_go_back_twice`.
