# l6: a failed run keeps more than its saved partitions (open)

**Who found it.** The tester who [checked the frozen list](../checking-the-frozen-list.md), under P58.

**How it showed.** A run of a million edges was killed just before its publication, and then made room. Beside 3.5 MB of saved partitions it kept 8 kB from `set_random_exam`,
and 16.5 MB of shards and search index. A run that fails before it writes its shards keeps only what `set_random_exam` left. No data is lost, and no answer is wrong.

**The cause.** Only the snapshot and the scratch are given up. A step whose output will be published writes to a precious space.

**What was tried.** Two ways to sweep were built. Each passed the test below, and each could destroy a published run.

1. *Sweep every space but that of the partitions.* A sweep cannot be fenced, and a resumed run publishes from those very spaces. So a late one took its shards, as in [s4](s4-late-sweep-of-a-snapshot.md):
   `test_a_late_sweep_takes_no_shard_from_a_failed_run_that_has_since_been_published`.
2. *Name the condemned spaces in the record, and resume in new ones.* That mends the late sweep. But a backup of the catalog may show a run as failed that was then resumed and published, having made no room.
   Under that backup the next submission deleted its shards, so the restore could not be undone: `test_a_backup_in_which_a_run_has_failed_takes_no_shard_that_was_published_later`. The first way does that too.

**Why it is open.** Only proof outside the catalog could tell those two runs apart, as in [l2](l2-a-backup-from-during-an-upload.md). The driver would also have to take back the receipts.
That risks data to gain room, which `cancel` frees safely.

**The test.** `test_a_failed_run_gives_up_what_it_would_have_published`, which is expected to fail.
