# in1: the cache misread text that two tables cut by different windows

**Who found it.** An outside test of the input connectors.

**How it showed.** A folder of `.csv.gz` was listed twice, to leave out one day. The second night exited 2 and quoted raw gzip bytes, while `--reread` published it.

**Cause.** Both tables' entries for a file had one key, and the last won. It had no copy, so the packed file was read by the unpacked file's blocks. Plain text got the other table's record of its ids.

**Fix.** Each pair of a file and a window chooses its own entry, among those that hold for that window. No older cache is used, since a cache serves only its own code version.

**Cost.** None.

**Test.** `test_two_tables_know_one_folder_each_through_its_own_window`.
