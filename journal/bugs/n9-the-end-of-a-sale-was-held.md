# n9: the end of a sale was held in a home with one full night

**Found by** a tester who attacked the fix of [n5](n5-a-dated-table-excused-a-backfill.md), which caused it.

**How it showed.** Fifteen offers went from a table that seldom gains a row, on a home's second night or after days of refreshes. That night and the next were held as backfills.

**Cause.** With no two full nights to go by, every relation counted as nightly. And the current run counted as a full night even if it was a refresh.

**Fix.** It no longer does. Until three full nights show which relations go on, one is stale only if it also lacks a quarter of the edges that it usually gained in so long.

**Test.** `test_a_sale_may_end_in_a_home_that_has_seen_only_one_full_night`. `test_todays_dated_table_does_not_excuse_a_backfill_on_the_second_night` guards the other side.

**Cost.** Such a home misses a backfill of one table if the days that it lacks were very quiet.
