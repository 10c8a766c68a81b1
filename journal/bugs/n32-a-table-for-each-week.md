# n32: a backfill of a feed with a table for each week became current

**Who found it.** A tester of the nightly run. The fix for [n20](n20-a-table-for-each-day.md) had left it.

**How it showed.** The web's four weekly tables were three weeks old, beside today's table of the app. The night became current.

**The cause.** Such a feed goes on only once in seven nights, so its own dates must show its pace. One table has too few days for that.

**The fix.** Where tables follow each other, the days of those that end before it count too.

**The test.** The scene `a_feed_with_a_table_for_each_week_is_backfilled` in `test_stale_logs.py`.

**The cost.** None that we saw.
