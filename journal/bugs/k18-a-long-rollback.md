# k18: a rollback past many removed runs did not reject the first of their inputs

**Found by** a tester of the core.

**How it showed.** A reader kept a good run while twelve refreshes followed. After `rollback` to it, the first refresh's input became current again under a new ID.

**Cause.** Of the runs that retention had removed, only the last eight were rejected, so that one commit would do.

**Fix.** That commit has room for all in the list of runs that were current, which has about a hundred. Those that have left the list are rejected just before it, 500 keys at a time.

**Test.** `test_a_rollback_rejects_the_input_of_any_number_of_removed_runs`.

**Cost.** If a rollback past more than a hundred runs is killed half way, some of their inputs are held if they come again, though it took no effect.

**Found later,** by a tester who tried to break the fix. A run that had left the list but was still kept was not rejected. Each such run now is, in a commit of its own before the rollback's, so a rollback that is killed may leave some marked as rolled back. The test is `test_a_rollback_rejects_runs_that_are_kept_but_were_current_long_ago`.

A third tester found that a plain `rollback` then skipped such kept runs, and saw that a rollback to an old run which was promoted late would reject runs from before that.
The second is mended: `test_a_rollback_to_an_old_run_that_was_promoted_late_rejects_only_what_followed_that`.

**A wrong fix.** We let a plain `rollback` go to a kept run that the list lacks. A fourth tester showed that it then went to runs which 0.3 had rolled back, since 0.3 marks none.
That is worse than to skip a good run, so it was undone (`test_a_plain_rollback_never_goes_to_a_run_that_0_3_left_unmarked`). 

**Mended since.** [A kept run never leaves the list](../a-night-has-a-date.md#a-long-rollback): `test_a_plain_rollback_goes_to_a_kept_run_that_was_current_long_ago`.

For a run that 0.4 had already dropped, skipping it was still a guess. A plain `rollback` now refuses and asks for a name, unless 0.3 marked that run's input.
