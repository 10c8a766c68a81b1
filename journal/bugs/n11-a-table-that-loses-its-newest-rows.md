# n11: sound nights were held when a table lost its newest rows

**Who found it.** The tester of the fixes for n5 and n9.

**How it showed.** A live table began to keep 30 days in place of 7, so its archive ended sooner. Or a sale ended, in a home with under three full nights, in a table that had a row dated 1970. That night and the next exited 3.

**The cause.** `stale_tables` never asked whether the table's newest rows were still in the relation's other tables. And `_lacks_a_stretch` took a log's span from its very oldest row, so over 56 years any loss passed for a missing stretch.

**The fix.** The tables of a relation have [one sample of rows](n13-another-table-hid-a-backfill.md) among them. A table is not stale if most of the newest rows that it has lost are in another. A stretch is [counted in days](n10-a-log-whose-edges-recur.md), with no span.

**The tests.** `test_rows_may_move_from_an_archive_to_the_live_table`, `test_a_sale_may_end_on_the_second_night_though_one_row_is_dated_1970`, and [the table of scenes](../which-table-is-outdated.md).

**The cost.** Those of n10 and n13.

**Still open.** A move of too few rows to be sampled, about a thousandth of the relation's, looks like their loss and needs one `promote`. So does a move of all of a table's rows but a few.
`test_a_few_rows_may_move_from_a_long_archive` is expected to fail. A larger sample would only move that limit.
