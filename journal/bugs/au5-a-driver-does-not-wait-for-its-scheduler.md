# A driver did not wait for a scheduler that was down as it started (au5)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P84.

**How it shows.** It exits 1 after 30 s. Repeating the command resumes the run.

**The cause.** A wrong address looks the same, and is reported soon. But waiting for an hour, as for a bucket, would be safe too.

**The fix.** The special case is gone. The driver warns, and waits as it does for workers. So a wrong address now gets a warning after 30 s, and an exit after the hour.

**The test** is `test_a_driver_waits_for_a_scheduler_that_is_down_as_it_starts`.
