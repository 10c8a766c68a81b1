# jk8 (K23): `upload` stored columns that no run reads

**Who found it.** An outside test of the connectors.

**How it showed.** After `upload`, a bucket's read-only key got a column of card numbers.

**Cause.** `upload` copied whole files, since any later run may name any column.

**Fix.** It refuses files with other columns than the standard ones until `--keep` names those that are wanted. The rest are overwritten on the way, by the code that does so for a run's own copies, and the stored list of files names them. To a run they are missing columns. Graphs that were stored earlier stay whole.

**Cost.** A script that uploads files with other columns needs `--keep`. Text is cut into fields by the delimiter that its first line shows, so a file with any other is kept whole by `--keep 1`, or not at all.

**Test.** `test_an_upload_stores_only_the_columns_that_it_is_told_to`, and the next one for text without a header.
