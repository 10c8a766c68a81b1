# vb1: a stock table without a column `id` was read as only its rows that end in blanks

**Who found it.** An outside test of the clients.

**How it showed.** `sku,note` with 1,000 ids gave a stock of the ten that had no note.

**Cause.** Text without that column was taken for lines, and trimming `P7,` gave a known id.

**Fix.** If most lines have a delimiter, and one that is no id has an id in a field, the file is refused as a table.

**Cost.** More lookups for such a file.

**Test.** `test_a_table_is_not_taken_for_lines_because_some_rows_end_in_blanks`.
