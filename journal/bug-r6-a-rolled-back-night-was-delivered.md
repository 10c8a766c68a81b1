# Repeating a rolled-back night exited 0 and exported it

**How it showed.** Tuesday's process died before its export, and Tuesday was rolled back. The job system's retry wrote `_SUCCESS` and exited 0.

**Cause.** A rollback left the record as it was, with exit code 0.

**Fix.** The rollback's own commit marks each run that it leaves as `rolled_back`, with exit code 3, and returning to a run clears that. Such a run's
own export is not due. Each phase of an export asks again, so one that is under way stops short of `_SUCCESS`.

**Test.** `test_a_run_that_was_rolled_back_is_not_usable_but_one_that_was_succeeded_is` and
`test_the_export_of_a_run_that_is_rolled_back_waits_until_someone_returns_to_it`.

**Cost.** One more field in the record and in `status --json`. A rollback that comes while the last task writes `_SUCCESS` does not stop it. A run that 0.3
rolled back is marked when its ID is repeated.

**Found later.** The fleet retried the last task for ten minutes if the place was down, so `_SUCCESS` could come that long after the rollback. It now looks twice a second whether the
export is still due. A command that wrote the mark during a rollback exited 0, and now exits 3. And repeating a rolled-back run with `--export` overwrote the record of its complete
export, and said that nothing was exported. The last tests of `tests/export/test_exporter.py` show all three.

**Still open.** A mark that is already being written is not stopped (`test_a_rollback_stops_a_mark_that_is_already_being_written`, expected to fail). No commit spans the catalog and the
place, so a writer can always be paused between its last look and its write. Only a rollback that waited for that writer, or deleted the mark, could hide it.
