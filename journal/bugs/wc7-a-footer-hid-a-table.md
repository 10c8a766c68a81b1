# wc7: a footer hid that a stock list was a table

**Who found it.** An outside test of the fixes to stock lists.

**How it showed.** As vb1, with `(1000 rows)` at the end.

**Cause.** Every line had to have a delimiter.

**Fix.** Most must.

**Cost.** None.

**Test.** `test_a_table_is_not_taken_for_lines_because_some_rows_end_in_blanks`.
