# n22: a second table hid a backfill of a relation's first

**Who found it.** A tester of the fixes to the holds. The fix for [n13](n13-another-table-hid-a-backfill.md) had left it.

**How it showed.** A new market's table was added on the night when the only other was a week old. The night became current.

**The cause.** A relation's only table had no sample of its rows, so tonight's tables were compared with none.

**The first fix.** If last night's newest edges are in none of tonight's tables, one that shares most of its edges is taken for that table.
That missed edges that recur, and a table that was old by over about a third of its window.

**The second fix.** An only table has a sample of its rows too. If last night's stop in one of tonight's tables, and about ten more should have been sampled after them, that table is judged.
The first rule stays, since it can show a smaller loss.

**The tests.** The scenes `the_only_table_...` in `test_stale_logs.py`. Of 200 variations of each of those two cases, 163 and 111 were missed, and now none is. None of 800 sound ones is held.

**The cost.** 8 kB in the census for each of up to eight relations. The night on which a table is split may need a `promote` if its window is a few days, or if the times of its newest rows are rewritten too.

**Still open.** The limit of [n13](n13-another-table-hid-a-backfill.md). For an only table whose edges recur, "too few rows" is about a hundredth of tonight's relation.
