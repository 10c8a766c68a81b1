# i4: a renamed or dropped column of a table with a log was still read

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The wrong column of a Delta table became the products, and a dropped `weight` of an Iceberg table removed edges.

**Cause.** A file without field IDs was read by its own names.

**Fix.** `ColumnNames` maps a file's columns to the table's present ones, by Delta's physical names or Iceberg's name mapping, and hides the rest. One Parquet file from inside such a table is refused, like one of its folders.

**Test.** `test_a_delta_column_that_was_renamed_is_read_by_its_physical_name`, `test_iceberg_columns_that_were_renamed_or_dropped_are_read_as_they_are_now`, `test_one_file_of_a_delta_table_is_refused`.

**Cost.** A single Parquet file in a bucket costs six listings for each folder above it.
