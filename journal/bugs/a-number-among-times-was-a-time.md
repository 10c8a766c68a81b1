# A number among a DataFrame's times was read as a time in 1970

**Who found it.** An outside test of the clients, on the reader alone.

**How it showed.** A column of objects had an integer among datetimes, or a string of 16 bytes among UUIDs.

**Cause.** Arrow converts both.

**Fix.** Such a column is refused.

**Cost.** One more pass over such a column.

**Test.** `test_a_column_of_objects_is_not_made_times_or_uuids`.
