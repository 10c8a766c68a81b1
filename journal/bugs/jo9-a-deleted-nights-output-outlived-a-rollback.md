# jo9: a rollback left the output of a deleted night live

**Who found it.** An outside test of the operator's tools.

**How it showed.** The output was neither named nor rolled back.

**Cause.** Such an output goes by `run_has_expired`, which nothing took back.

**Fix.** `rollback` and `pin` take it back for every night that they leave.

**Cost.** None.

**Test.** `test_a_rollback_names_and_ends_the_output_of_a_night_that_retention_has_deleted`.
