# n16: with hourly runs, an old file of a relation became current

**Who found it.** The tester of the fix for [n12](n12-several-runs-a-day-hid-a-daily-table.md), which caused it.

**How it showed.** After nine hourly runs, orders from before a week's holiday were published. So was an old copy of a two-day window of visits whose pairs recur.

**The cause.** A day counted once, so such a home never knew that a log goes on. The rule for young homes then took the day after the holiday for a sale.
And it took the old window for a later one whose dates had been corrected, since by chance it had three of the five newest edges and one of its own.

**The fix.** A log goes on if it did in most of the remembered runs, or in most of their days. And to pass for a later one, it must have three quarters of last night's edges, and none of its five newest may be last night's.

**The tests.** `the_day_after_a_holiday_is_missing` and `a_short_window_whose_edges_recur_is_backfilled` in [the table of scenes](../which-table-is-outdated.md).

**The cost.** A sale that gained rows in most of the remembered runs, refreshes included, needs a `promote` if they then all go. That is, row for row, the day after a holiday.
A night that corrects a table's dates may need one too, if the window is under a week or the table gained only a few edges, and the nights before do not show that the dates leapt.
