# op5: a restored catalog deleted the vectors of a later refresh

**Who found it.** An outside test of the operator's tools.

**How it showed.** `cluster restore FILE --accept-loss`, `keep_runs` more nights, and the undo. The current run then raised `BlobLostError`.

**Cause.** Retention spared what the runs that it knew shared. The refresh's blobs lay in the spaces of the backup's night, and only the dropped record said so. A run that was under way in the backup, and published later, had the same fate at `cancel`.

**Fix.** Once an unknown run is seen, the work of all earlier runs is preserved. See [What a restored catalog keeps](../what-a-restored-catalog-keeps.md).

**Cost.** Those runs keep their room until `adopt --delete-unknown`.

**Test.** `tests/runs/test_unknown_runs.py`.

**It came back with steps.** A step has no space of its own, so a restore that dropped one saw nothing unknown. Retention then deleted the night, and the undo gave a current run that could not be read.
After a `cluster restore`, a blob in a night's overlay that none of its steps names now counts as an unknown run. So does one of a step that was never committed, which costs only room.
The test is `test_a_restore_that_dropped_a_step_can_be_undone_and_one_that_dropped_none_keeps_nothing`.
