# x1: an Iceberg table's metadata ran any command

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Two small files in an input folder made `run` and `plan` execute a command. A Delta or Iceberg log could also name any Parquet file that the client may read, which was then published.

**Cause.** PyIceberg builds a table's file reader from the table's own properties, and `py-io-impl` names a class that it calls. Its catalogs do the same inside `load_table`.

**Fix.** `inputs/iceberg.py` reads the metadata itself, with a reader made from our environment. For `iceberg://` it keeps the catalog from seeing the table's properties, which takes one private method of the library; if that is renamed, the read fails. Another user's `.pyiceberg.yaml` in the current folder is refused. Every data file must resolve to a place inside the folder where the table was found.

**Test.** `test_an_iceberg_tables_properties_run_nothing`, `test_an_iceberg_log_may_name_no_file_outside_its_table`, `test_a_delta_log_may_name_no_file_outside_its_table`, `test_another_users_iceberg_configuration_is_not_obeyed`. Only the SQL catalog was tried.

**Cost.** A table that relied on its own `s3.*` properties needs them in the environment or the catalog's configuration. One with files elsewhere needs `GRAPHQUILT_TABLE_FOLDERS`.

**Found later.** A data set that its user had unpacked could bring a `.pyiceberg.yaml`, and a graph.toml that named its catalog, and so have a class called. Such a file in the current folder may now name no class: `test_an_iceberg_configuration_that_came_with_the_data_runs_nothing`. We judge the configuration that the library has loaded, and not the file, which another user might remove at that moment: `test_an_iceberg_configuration_that_is_removed_once_it_has_been_read_runs_nothing`. That reads one more private name of the library's.

Such a file could still name a REST catalog, whose answer overrides any setting, and so had a class called. It may now name no such server:
`test_an_iceberg_configuration_that_came_with_the_data_names_no_server`. Whoever keeps a REST catalog's address in the current folder must set `PYICEBERG_HOME=.`.
