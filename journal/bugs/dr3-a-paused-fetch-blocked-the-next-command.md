# dr3: a paused command blocked the one that took its run over

**Who found it.** An outside test of the driver.

**How it showed.** In a bucket home, the second command's tasks made no progress.

**Cause.** They waited with no limit for a lock that a paused task held while it fetched a blob.

**Fix.** That lock only spares work. After 10 s, those who wait form a new queue, so that one more of them fetches the blob, and not all.

**Cost.** A fetch that takes over 10 s is joined by one more on that machine every 10 s.

**Test.** `test_a_task_fetches_a_blob_at_which_another_command_was_paused`.
