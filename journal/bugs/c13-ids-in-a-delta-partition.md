# c13: ids in a Delta table's partition column were converted

**Found by** a tester of the clients and connectors.

**How it showed.** A table with string sources, partitioned by its integer targets, was published with the targets as strings. With `--csv-ids int`, the partitions "07" and "007" became one node.

**Cause.** A value from a table's log was treated like one from a folder's name, which has no type.

**Fix.** A string or an integer from a log keeps its type, as it would in a column of the file.

**Test.** `test_ids_in_a_delta_partition_are_never_read_as_text`.

**Cost.** A home whose ids were converted holds its next night, because they change kind. Promote it.
