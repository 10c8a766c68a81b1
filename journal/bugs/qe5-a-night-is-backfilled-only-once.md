# qe5: the nightly DAG backfills a changed night only once (open)

**Who found it.** An outside test of the connectors.

**How it showed.** A second `airflow backfill create`, after late rows, exited 2 and asked for a new run ID. The first export stayed.

**Cause.** The ID and the place are always `NIGHT-backfill`, so that a retry resumes the run.

**Fix.** None was built. The ID needs something that differs between backfills and not between tries, and that would change the documented folder.

**Cost.** None.

**Test.** `test_a_night_may_be_backfilled_again_once_late_rows_have_come`, an expected failure.
