# c27: an imported Iceberg file lost the values of its partition

**Found by** a tester of the clients and connectors.

**How it showed.** A file that was imported from Hive lacks its partition's column. Its rows were refused as null, or skipped with `max_bad_rows`.

**Cause.** Every column that a file lacks was taken for null. Only Delta's log was asked for partition values.

**Fix.** The values of identity partitions are taken from the manifest.

**Test.** `test_an_imported_iceberg_file_gets_the_value_of_its_partition`.

**Cost.** None.

**Found later,** by a tester who tried to break the fix. One partition with a date beyond the year 9999 made the table unreadable. Such a value now counts as null: `test_an_iceberg_partition_beyond_the_calendar_has_no_value`.
