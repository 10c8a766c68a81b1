# x1c: an Iceberg log could name manifests outside its table

**Found by** a tester of security.

**How it showed.** A snapshot named another table's manifest list. That was read, and the refusal then quoted the name of one of its files.

**Cause.** Only data files were checked, and only after the manifests had been read.

**Fix.** The manifest list and each manifest are checked before they are opened.

**Test.** `test_an_iceberg_log_may_name_no_manifest_list_outside_its_table`.

**Cost.** None.
