# jc6: rows that moved to an archive were counted twice

**Who found it.** An outside test of the clients.

**How it showed.** 36,000 edges for 31,000 rows.

**Cause.** A new file was compared only with its own table's.

**Fix.** It is compared with every table that could hold the same edges. Two readings of one source, and tables with other fixed labels, cannot.

**Cost.** More of the night's files are read for a late one.

**Test.** `test_rows_that_move_to_another_table_count_once`.
