# vb3: padded ids in a Parquet stock table were dropped in silence

**Who found it.** An outside test of the clients.

**How it showed.** Seven of the best twenty products were missing.

**Cause.** Only text was checked for padding.

**Fix.** Every table is. A list in Python is still taken as it is.

**Cost.** None.

**Test.** `test_padded_ids_in_parquet_are_refused_too`.
