# A slow download has no bound (au3, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P34, and contradiction 11.

**How it shows.** A read that trickled for 2 s returned its bytes, within a wait whose bound was 0.2 s.

**The cause.** Only silence times a download out, and a wait looks at its bound only after an error. Likewise a run's hour does not end while a task is at work, so one that loops gets up to a day. That a table cannot be cancelled breaks no promise, since `cancel` is for runs.

**The fix.** None was tried.

**The test** is the expected failure `test_a_wait_ends_at_its_bound_though_a_download_trickles`.
