# la1: a compaction let a night undo a rollback

**Who found it.** An outside test of the order of runs.

**How it showed.** A night that was under way at a rollback was published, after two of its files were compacted.

**Cause.** Its new snapshot took a new place in the order of runs, which lay past the rollback.

**Fix.** A run that lost its files keeps its old place if a rollback came after it. It keeps its flags and its deadline too. The forgotten record tells this, if the client died in between.

**Cost.** None.

**Test.** `test_a_new_snapshot_does_not_take_a_run_past_a_rollback`, `test_a_new_snapshot_keeps_the_runs_flags`.
