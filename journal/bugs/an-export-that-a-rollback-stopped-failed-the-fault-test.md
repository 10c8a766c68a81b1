# An export that a rollback had stopped failed the fault test

**Who found it.** `test_every_promise_is_kept_while_operators_act_and_machines_sicken`, in a full run of the tests.

**How it showed.** A reader's export of the current run began half a second after a rollback, and exited 3 as that ended. The checker counted it as a reader that was turned away.

**Cause.** The test was wrong. Since jk7's fix, a client that may only read must not mark an export once its run is rolled back. The checker still asked for the opposite.

**Fix.** The rule excuses only an export that exited 3, left no `_SUCCESS`, and named a run that a rollback was leaving during that very call. The test's load, timing and seed are unchanged.

**What failed.** The first rule only asked that the run be newer than the rollback's target. A second reader of the change made nine wrong histories that it excused, and supplied the conditions that refuse them.

**Test.** `test_only_a_rollback_of_its_own_run_while_it_is_written_may_stop_an_export`, and tests/faults/test_stopped_exports.py.
