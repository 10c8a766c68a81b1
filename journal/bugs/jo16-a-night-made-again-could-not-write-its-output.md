# jo16: a night that was made again after a restore could not write its output

**Who found it.** An outside test of the operator's tools.

**How it showed.** It exited 2, and the lost night's output stayed live in its place.

**Cause.** The restore took `run_has_expired` from the catalog that it replaced.

**Fix.** Only the restored catalog can say that a run has expired. Its nights' lines also take a turn, since the export of a lost step became live again with the next step.

**Cost.** None.

**Test.** `test_a_restore_ends_the_output_of_a_lost_night_that_retention_had_deleted`, `test_the_export_of_a_step_that_a_restore_has_lost_does_not_come_back_with_the_next`.
