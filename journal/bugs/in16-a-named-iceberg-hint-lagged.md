# in16: an Iceberg hint that is a name was believed though later metadata lay beside it

**Who found it.** An outside test of the input connectors.

**How it showed.** On the reader alone, it gave 2 rows of 4.

**Cause.** Only a hint that is a bare number was followed to later versions.

**Fix.** A hint such as `v3.metadata.json` is followed too. If it names a catalog's file, such as `00003-UUID.metadata.json`, and one with a higher number lies beside it, the folder is refused. Taking the later one would be a guess, as a failed commit leaves one too.

**Cost.** Such a table must be given by its catalog or its metadata file.

**Test.** `test_a_version_hint_that_names_an_older_file_of_a_catalog_is_refused`, `test_an_iceberg_table_is_read_past_a_version_hint_that_lags`.
