# de3: the run's ID was shown without the token

**Who found it.** An outside review of the design.

**How it showed.** `POST /healthz` named the run in its error.

**Cause.** Every error got the ID.

**Fix.** Those of the open paths do not.

**Cost.** None.

**Test.** `test_a_path_that_needs_no_token_names_no_run_in_its_errors`.
