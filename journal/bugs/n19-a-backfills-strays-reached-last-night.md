# n19: a backfill became current if its stray dates began before last night's end

**Who found it.** The tester of the last fix for [n8](n8-placeholders-hid-a-relations-end.md).

**How it showed.** Every night, 1% of the rows were dated 20 to 50 days ahead, like pre-orders, and were not believed. A backfill that was 25 days old was published.

**The cause.** A night is excused if last night may only have believed more of its rows. Any stray that was dated before last night's end was enough for that.

**The fix.** They must be the same rows. Tonight must have the newest edges of each log that ended later, and none of those may have had rows on a day between tonight's end and its first stray.
Since edges that recur pass for the newest by chance, such a log must also have begun sooner than tonight's, or with it and with no more rows.

**The tests.** `test_a_backfill_is_held_though_its_stray_dates_reach_last_night` and `test_strays_that_begin_at_once_hide_no_backfill_of_edges_that_recur`.

**The cost.** If one night believed such rows and the next doubts them, and has also replaced them or lost others, it may need a `promote`.
