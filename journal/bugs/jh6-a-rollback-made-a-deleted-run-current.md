# jh6: a rollback after a restore made a deleted run current

**Who found it.** An outside check of recorded histories.

**How it showed.** `rollback` exited 0, and every reader failed.

**Cause.** `cluster restore` kept the records of runs that retention had deleted since, and a rollback never asked the stores.

**Fix.** `rollback`, `pin` and `promote` refuse a run of which a blob is gone. The restore drops a run if the replaced catalog had freed it and no store has its manifest.

**Cost.** Those commands now ask the stores about each of the run's blobs. They read only the manifest and the steps' lists.

**Test.** `test_readers_are_not_given_a_run_that_has_lost_a_blob`, `test_a_clusters_restore_drops_the_runs_that_retention_has_deleted_since`.
