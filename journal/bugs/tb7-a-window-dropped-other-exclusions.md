# tb7: one table's window dropped another's exclusions

**Who found it.** An outside test of tables, groups and the server.

**How it showed.** 284 returned pairs were offered, whose rows had no time.

**Cause.** If any table had a window, the times of all were read.

**Fix.** Only a table with a window has its times read.

**Cost.** None.

**Test.** `test_one_tables_window_costs_another_no_exclusion`.
