# c23: an unfinished folder, or a backup of one, was read

**Found by** a tester of the clients and connectors.

**How it showed.** A table had `day=5.tmp/` or `day=5.bak/` beside its other partitions. The run was published with 9,000 edges, where the table has 6,000.

**Cause.** Those endings were looked for only in the names of files.

**Fix.** They are looked for in the names of the table's folders too.

**Test.** `test_a_folder_that_is_not_the_sum_of_its_files_is_refused`.

**Cost.** A sound partition such as `term=spare.part/` is refused too. Write its dot as `%2E`.

**Found later,** by a tester who tried to break the fix. It also refused `_logs.tmp/`, which holds no data: `test_a_folder_of_markers_may_end_like_an_unfinished_one`.
