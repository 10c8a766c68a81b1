# lb10: a step allowed `max_bad_rows` in each file, and told of none

**Who found it.** An outside test of the limits of steps.

**How it showed.** 1,000 bad rows in 100 files passed a limit of 10.

**Cause.** Each excerpt was checked alone.

**Fix.** Steps record each file's bad rows, add them to the night's, and warn. `status` counts them.

**Cost.** A file beyond the limit is set aside.

**Test.** `test_the_limit_on_bad_rows_is_for_a_table_and_not_for_each_file`.
