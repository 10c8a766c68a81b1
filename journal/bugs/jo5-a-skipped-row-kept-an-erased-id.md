# jo5: a skipped row kept an erased id in the home

**Who found it.** An outside test of the operator's tools.

**How it showed.** `erase --status` said finished, while `status` printed the person's row, which lacked a field.

**Cause.** Each night records one of the rows that it skipped, and a bad row cannot be tested against the list.

**Fix.** Once anything is erased, the record names only the file.

**Not changed.** A command that refuses a bad row still prints it. In the one case that we tried, that came before the run had a record.

**Cost.** The operator must look for the row.

**Test.** `test_no_skipped_row_is_quoted_once_anything_is_erased`.
