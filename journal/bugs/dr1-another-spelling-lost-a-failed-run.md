# dr1: a failed night could not be resumed under another spelling of its path

**Who found it.** An outside test of the driver.

**How it showed.** A relative path in place of the absolute one gave "the snapshot of run night is lost". A link, or `.`, gave "has changed".

**Cause.** The path as typed was compared, and its last part is in the files' names. Merely dropping the comparison would be wrong: the tasks' results name their table by that path, so one table would have become two.

**Fix.** `Snapshot.origins` records each table's spelling and its real place. A retry names its tables as they were first spelled, and their files too if the place is the same.

**Cost.** The record grows by the paths. Beyond 64 KiB of them they are left out, and the first spelling is needed.

**Test.** `test_a_failed_run_is_resumed_under_any_spelling_of_its_path`.
