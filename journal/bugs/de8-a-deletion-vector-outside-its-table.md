# de8: a Delta log could name a deletion vector outside its table

**Who found it.** An outside review of the source.

**How it showed.** A file in a private folder was read and applied. The same review suspected Iceberg locations with `#`, and saw a JDBC password from a file of tables in an error.

**Cause.** Only Delta's data files were checked, and after the library had read the vectors. Our check also parsed a location otherwise than PyIceberg, which drops a fragment and tabs. A source in a `.toml` became a relative path before it was searched for secrets.

**Fix.** The vectors' files are worked out from the log and checked first. A location must lie in the table both as we read it and as the libraries do. A source is searched for secrets as it is written.

**Cost.** Vectors that lie elsewhere, as after a shallow clone, need `GRAPHQUILT_TABLE_FOLDERS`, as its data files do.

**Test.** `test_a_deletion_vector_may_not_lie_outside_its_table`, `test_an_iceberg_location_is_judged_as_the_library_reads_it`, `test_a_password_in_a_file_of_tables_is_not_taken_for_a_path`.
