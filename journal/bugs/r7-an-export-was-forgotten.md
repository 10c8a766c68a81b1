# An export was forgotten if its client died just after queuing the run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The cluster published the run and wrote no export. `promote` exited 0 with nothing exported.

**Cause.** The run and its export were two commits.

**Fix.** The commit that queues or resumes a run records its export too.

**Test.** `test_a_client_that_dies_once_its_run_is_queued_has_recorded_the_export`.

**Cost.** None.
