# g25: objects below catalog/ were taken for commits

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A home at `s3://vectors` could not be read once another was at `s3://vectors/catalog`.

**Cause.** A listing took objects at any depth, by the last part of their names.

**Fix.** A listing gives only what is directly in the folder, and the log takes only names of twelve digits.

**Test.** `test_what_others_keep_under_catalog_is_neither_read_nor_deleted`.

**Cost.** None. Such a neighbour still makes each listing longer.
