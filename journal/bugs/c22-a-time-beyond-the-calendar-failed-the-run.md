# c22: a time beyond the calendar failed the run

**Found by** a tester of the clients and connectors.

**How it showed.** One Parquet timestamp beyond the year 9999, such as a database's `infinity`, ended the run with an `OverflowError` and exit code 1, also with `max_bad_rows`. The run's ID did not serve for the mended file.

**Cause.** The row was known to be bad, but its value was turned into a Python date for the message.

**Fix.** Such a value is described, and not quoted.

**Test.** `test_a_time_beyond_the_calendar_is_a_bad_row`.

**Cost.** None.
