# jp14: each look asked for every file of a Delta table

**Who found it.** An outside test of the inputs.

**How it showed.** 401 requests a look, with no change.

**Cause.** Nothing was remembered from look to look.

**Fix.** An unchanged end of the log gives the last look's files, and after a commit only new objects are asked for.

**Cost.** None.

**Test.** `test_an_unchanged_table_costs_one_request_and_a_rewritten_day_counts_once`.
