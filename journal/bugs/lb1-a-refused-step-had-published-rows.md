# lb1: a refused `--incremental` had published part of its input

**Who found it.** An outside test of the limits of steps.

**How it showed.** It exited 2, and readers had 400,000 of the bad file's rows.

**Cause.** Each full batch was committed at once.

**Fix.** `--incremental` commits only its last step, and a file is read through before any of it is taken.

**Cost.** A killed `--incremental` starts again.

**Test.** `test_a_step_that_is_refused_publishes_none_of_its_rows`.
