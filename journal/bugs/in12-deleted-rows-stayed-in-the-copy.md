# in12: rows that a deletion vector erased stayed in the home

**Who found it.** An outside test of the input connectors.

**How it showed.** Four nights after a person was deleted from a local Delta table, the cache still had the whole file.

**Cause.** Local files were copied undecoded, and the copy was handed on while the file was unchanged. Iceberg's position deletes took the same path.

**Fix.** A local file with deleted rows is written anew, with only the columns that are read, and nulls in those rows. Dictionaries are decoded first. Rows keep their positions, and the fingerprint is still that of the original. Such a copy is never used again, so a later deletion takes effect on the next night.

**Cost.** The client decodes and writes each such file for every run. Tables in a bucket are not copied.

**Test.** `test_deleted_rows_are_in_no_copy_that_a_snapshot_makes_or_hands_on`, which decodes the copies, since compression would hide an id from a search of the bytes.
