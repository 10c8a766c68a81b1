# A driver does not wait for a scheduler that is down as it starts (au5, open)

**Found by** [an outside reading of the promises](settling-the-promises.md): P84.

**How it shows.** It exits 1 after 30 s. Repeating the command resumes the run.

**The cause.** A wrong address looks the same, and is reported soon. But waiting for an hour, as for a bucket, would be safe too.

**The fix.** None was tried.

**The test** is the expected failure `test_a_driver_waits_for_a_scheduler_that_is_down_as_it_starts`.
