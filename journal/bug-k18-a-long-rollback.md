# k18: a rollback past many removed runs did not reject the first of their inputs

**Found by** a tester of the core.

**How it showed.** A reader kept a good run while twelve refreshes followed. After `rollback` to it, the first refresh's input became current again under a new ID.

**Cause.** Of the runs that retention had removed, only the last eight were rejected, so that one commit would do.

**Fix.** That commit has room for all in the list of runs that were current, which has about a hundred. Those that have left the list are rejected just before it, 500 keys at a time.

**Test.** `test_a_rollback_rejects_the_input_of_any_number_of_removed_runs`.

**Cost.** If a rollback past more than a hundred runs is killed half way, some of their inputs are held if they come again, though it took no effect.
