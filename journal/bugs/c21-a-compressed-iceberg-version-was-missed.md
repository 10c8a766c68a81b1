# c21: a compressed version of an Iceberg table was missed

**Found by** a tester who read an earlier fix; a developer reproduced it.

**How it showed.** An Iceberg table was given by its folder. If its writer had begun to compress its metadata, and the version hint lagged, the version before was read without a word. With a hint that was up to date, the table was refused.

**Cause.** Only `vN.metadata.json` was looked for, and not `vN.gz.metadata.json`.

**Fix.** Both names are looked for.

**Test.** `test_an_iceberg_table_is_read_past_a_version_hint_that_lags`.

**Cost.** Two or three more requests for each snapshot.
