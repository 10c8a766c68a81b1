# qc6: a restored run was refused its own export

**Who found it.** An outside test of the operator's tools.

**How it showed.** A backup was taken during `run --export`, and the run ended. After a restore the same command exited 2, since the place held "another run".

**Cause.** The early check of the place compares digests, and an unfinished run has none.

**Fix.** It is left out for a run that this home can resume. The export still checks the digest before it writes.

**Cost.** If a resumed run's place does hold another run, that is said after the run.

**Test.** `test_a_run_that_is_resumed_in_a_restored_home_may_have_been_exported`.
