# i2: long ids in a pandas column lost their last digits

**Who found it.** The outside review of 3bd8dba.

**How it showed.** 400 shoppers were published as 3, when a column of objects had one `None`.

**Cause.** `convert_dtypes()` took the column through float64. The README advised the same call.

**Fix.** Arrow converts the column as it is. Only floats that are all whole, and small enough to be exact, become integers. The README advises reading with Arrow's types. An index named like a column that is read is refused, where it was ignored.

**Test.** `test_large_ids_among_pandas_objects_keep_their_digits`, `test_pandas_objects_that_no_int64_holds_exactly_are_refused`, `test_a_pandas_index_with_a_columns_name_is_refused`.

**Cost.** None.

**Found later.** A table of edges whose index is named `id` or `type` was refused too, though only a table of nodes has those columns: `test_the_index_of_a_table_of_edges_may_be_named_like_a_column_of_nodes`.
A column of objects that began with a date also lost the hours of any times in it, and is now refused: `test_times_among_pandas_dates_do_not_lose_their_hours`.
