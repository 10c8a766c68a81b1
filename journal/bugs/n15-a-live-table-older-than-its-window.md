# n15: a live table that was older than its own window became current

**Who found it.** The tester of the fix for [n11](n11-a-table-that-loses-its-newest-rows.md), which caused it.

**How it showed.** A relation had an archive, a live table of three days, and another feed. The live table was a week old, so three days were in no table. The night was published.

**The cause.** Each table was compared with the one of last night's that had most of its rows. For the old live table that was the archive, whose newest rows passed for having moved. Last night's live table was compared with none.

**The fix.** Tables are paired one to one: by their rows, and the rest by their ends. Only a table that is left over, as after a split, shares its former one. Each is followed back through the remembered nights in the same way.
And rows have not moved if the table is itself mostly a copy of rows that another still has. At first one such row was enough, which held 3 sound nights of 400 in the two scenes where rows move.

**The tests.** `the_live_table_is_older_than_its_window` in [the table of scenes](../which-table-is-outdated.md). `a_short_live_table_goes_on_beside_its_archive` guards the other side, and our first try failed it.

**The cost.** None that we saw. The limit of [n13](n13-another-table-hid-a-backfill.md) remains.
