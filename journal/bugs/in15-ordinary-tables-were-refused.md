# in15: Polars' lists of categories, and other ordinary tables, were refused

**Who found it.** An outside test of the input connectors.

**How it showed.** "Unsupported cast from dictionary". The same tester saw, on the reader alone: an unread Int128 column, the bands of `pandas.cut`, `20260105T093000Z` and `09:30:00,123` refused; one object with no known suffix called missing; an `OverflowError` for a Delta partition in the year 0; a decimal zero as the attribute `0E-9`; and no cause given for Spark's `.lz4`.

**Cause.** Categories were converted only at the top of a column, and a Polars frame was converted whole. The others were forms that nobody had tried.

**Fix.** Each is now read, a Polars frame column by column. Hadoop's `.lz4` is another format, and the refusal says so.

**Cost.** None.

**Test.** `tests/inputs/test_ordinary_tables.py`, `test_a_delta_partition_beyond_the_calendar_is_a_null`.
