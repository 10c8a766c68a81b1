# c15: an outage under a Delta or Iceberg table was called bad input

**Found by** a tester of the clients and connectors.

**How it showed.** The bucket was away for 20 s, and the night exited with 2, which no job system retries. Plain Parquet waited.

**Cause.** Every error of the two libraries became a `BadInputError`.

**Fix.** An error that tells of a failed connection, a timeout, throttling or a server's error is waited out like any other outage. The libraries have no class for these, so their messages are read.

**Test.** `test_a_table_whose_bucket_is_away_is_waited_for`, `test_an_iceberg_catalog_that_is_down_is_waited_for`.

**Cost.** A wrong endpoint is now waited for, with its reason, as it is for Parquet. An outage that a library words in another way still exits with 2.

**Found later,** by a tester who tried to break the fix. A missing table in a folder named `ServerErrors` was waited for: `test_a_missing_table_is_no_outage_whatever_its_name`.
