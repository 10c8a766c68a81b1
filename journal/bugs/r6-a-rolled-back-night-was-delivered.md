# Repeating a rolled-back night exited 0 and exported it

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Tuesday's process died before its export, and Tuesday was rolled back. The job system's retry wrote `_SUCCESS` and exited 0.

**Cause.** A rollback left the record as it was, with exit code 0.

**Fix.** The rollback's own commit marks each run that it leaves as `rolled_back`, with exit code 3, and returning to a run clears that. Such a run's
own export is not due. Each phase of an export asks again, so one that is under way stops short of `_SUCCESS`.

**Test.** `test_a_run_that_was_rolled_back_is_not_usable_but_one_that_was_succeeded_is` and
`test_the_export_of_a_run_that_is_rolled_back_waits_until_someone_returns_to_it`.

**Cost.** One more field in the record and in `status --json`. A run that 0.3
rolled back is marked when its ID is repeated.

**Found later.** The fleet retried the last task for ten minutes if the place was down, so `_SUCCESS` could come that long after the rollback. It now looks twice a second whether the
export is still due. A command that wrote the mark during a rollback exited 0, and now exits 3. And repeating a rolled-back run with `--export` overwrote the record of its complete
export, and said that nothing was exported. The last tests of `tests/export/test_exporter.py` show all three.

**A mark that was already being written.** No commit spans the catalog and the place, so a writer could be paused between its last look and its write. The place now does the fencing.
The writer first puts an empty draft there, under a name that nobody else uses, then looks at the catalog, and then makes `_SUCCESS` by renaming or copying the draft.
`rollback` deletes the drafts after its commit. So either the look sees the rollback, or the draft is there to be deleted. Deleting `_SUCCESS` afterwards would have been simpler, but a loader
might have seen it, and an export deletes nothing. `test_no_mark_appears_after_a_rollback_wherever_its_writer_is_paused` puts the rollback before each call in turn.
It costs one more task and about eight requests an export, and a `rollback` looks at the places of unfinished exports.

**What cannot be mended.** If the machine that rolls back cannot write to the place, it warns (`test_a_rollback_that_cannot_reach_the_place_stops_a_mark_too`, expected to fail).
The paused writer may then be the only process that can reach the place. Its next step is the write, whose outcome depends only on the place, which nobody else can change.
The rollback could only wait for it, without a bound, while readers are already served.
