# ub5: a stock table with only its header was accepted

**Who found it.** An outside test of the fixes to the server and the filters.

**How it showed.** `recommend --only` exited 0 with empty lists, while `--all` exited 2.

**Cause.** A table of one column is read as lines, and so passed for an empty list.

**Fix.** A header alone is read as a table, which is refused as having no node of the run.

**Cost.** None.

**Test.** `test_a_stock_table_without_a_row_is_refused`.
