# l12: a stream was empty the second time

**Who found it.** A tester of the core suspected it, and a developer reproduced it.

**How it showed.** `embed` was given an Arrow stream, and its snapshot had to be taken again. It raised `BadInputError`, which said that the table had no rows.

**The cause.** A stream gives its rows once, and each try read it anew.

**The fix.** `embed` keeps the rows of any source in memory that has no length, once it has read them.

**The test.** `test_a_stream_keeps_its_rows_when_the_snapshot_is_taken_again`.

**The cost.** Those rows stay in memory until `embed` returns, as a table's do.

**Found later,** by a tester who tried to break the fix. In Python 3.11 all streams shared the lock of one `cached_property`, so a slow one held up other threads: `test_a_slow_stream_holds_up_no_other_threads`.

**A stream behind a DuckDB relation** has a length, so it is not kept. DuckDB itself refuses a second scan, and says that the stream was consumed, so no rows are missed. Such a relation is no documented input.
