# jp20: a rewritten day of a Delta table was counted twice

**Who found it.** An outside test of the inputs.

**How it showed.** The step added 2,500 rows for 500.

**Cause.** Files counted as gone only in the folders that a quick look would list, though a log is always listed whole.

**Fix.** The listing itself says which folders it has not entered, and every other known file that it lacks has gone.

**Cost.** None.

**Test.** `test_an_unchanged_table_costs_one_request_and_a_rewritten_day_counts_once`.
