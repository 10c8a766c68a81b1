# Deleted rows travel with their block

**The problem.** Databricks turns deletion vectors on by default, and Athena and Trino delete from Iceberg by position. So one erasure had
a table refused until someone compacted it.

**Options.**

| Option | Verdict |
|---|---|
| Workers read the delete files | Each needs both libraries, and the delete files would have to be pinned too. |
| The client rewrites the files | It would read and copy the whole table. |
| The client reads the deletes, and puts a compressed bitmap for each row group in the split's record | Chosen. |

A worker drops those rows where it drops the rows outside the window, so a deleted row is never a bad one. The client holds one file's mask at a time
for Delta, and all positions at once for Iceberg. That was not measured on a large table.

Equality deletes need a join with the data, and PyIceberg does not plan them. They are still refused.

Neither library writes deletes, so the tests build them from the formats' framing, and the libraries decode them.
