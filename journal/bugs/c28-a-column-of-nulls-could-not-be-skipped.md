# c28: a column of nulls could not be skipped

**Found by** a tester of the clients and connectors.

**How it showed.** In a small Parquet file every value of a column was null. The night ended with exit code 2, in spite of `max_bad_rows`.

**Cause.** Arrow gives such a column the type `null`, which was refused before any row was counted.

**Fix.** Its rows are bad rows like others.

**Test.** `test_a_file_whose_column_has_only_nulls_has_bad_rows`.

**Cost.** None.
