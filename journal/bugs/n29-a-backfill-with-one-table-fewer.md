# n29: a backfill of a feed with a table for each day became current if it had one table fewer

**Who found it.** A tester of the nightly run. The fix for [n20](n20-a-table-for-each-day.md) had left it.

**How it showed.** The web's tables were ten days old, and one of those days had none. The night became current beside today's table of the app.

**The cause.** With fewer tables than last night, their ends were never taken to show that one had gone back.

**The fix.** They do if that is so even without last night's tables that ended latest, and if the lost rows are in no other table.
Our first try left out the second, and held 6 of 100 nights that joined or dropped tables.

**The tests.** The scene `a_feed_with_a_table_for_each_day_is_backfilled_and_has_one_fewer` in `test_stale_logs.py`. `the_tables_of_some_days_are_joined_or_dropped` guards the other side.

**The cost.** A night that removes several tables and adds an older one may need a `promote`, as it may if it removes one.
