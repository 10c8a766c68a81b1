# n20: a backfill of a feed with a table for each day became current

**Who found it.** A tester of the fixes to the holds. The fix for [n15](n15-a-live-table-older-than-its-window.md) caused it.

**How it showed.** A relation had a table for each of the web's last five days, and one for the app. The web's were ten days old, and the night became current.

**The cause.** A day's table is paired with itself on each night, so it never seemed to go on.

**The fix.** If some table must have gone back, the tables that had the same place on each night, in the order of their ends, also show whether it usually goes on.

**The test.** The scene `a_feed_with_a_table_for_each_day_is_backfilled` in `test_stale_logs.py`.

**The cost.** None is known.
