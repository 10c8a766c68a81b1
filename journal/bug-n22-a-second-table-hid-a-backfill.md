# n22: a second table hid a backfill of a relation's first (partly open)

**Who found it.** A tester of the fixes to the holds. The fix for [n13](bug-n13-another-table-hid-a-backfill.md) had left it.

**How it showed.** A new market's table was added on the night when the only other was a week old. The night became current.

**The cause.** A relation's only table has no sample of its rows, so tonight's tables were compared with none.

**The fix.** If last night's newest edges are in none of tonight's tables, one that shares most of its edges is taken for that table.

**What is open.** If edges recur, the newest are there by chance. If the table is old by over about a third of its window, it looks like one that was added.
A sample of every relation's rows should tell them apart, but would enlarge every census. That has not been tried.

**The test.** The scene `the_only_table_is_backfilled_while_another_is_added`. `test_a_second_table_does_not_excuse_a_backfill_of_the_first_whose_edges_recur` is expected to fail.

**The cost.** The night on which a window of a few days is split into tables may need a `promote`.
