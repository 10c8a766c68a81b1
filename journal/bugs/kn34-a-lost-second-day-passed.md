# A log that lost its second day became current (kn34)

**Found by** an outside test of the known limits.

**How it showed.** A day with 44% of the rows was lost while the day before it stayed, and `run` exited 0.

**The cause.** A window may leave late rows behind, and they were allowed half of the weight of the rows that went. So the larger a lost day was, the more it excused.

**The fix.** A stated window decides, as for kn4. Without one, the table's start must have moved. It has not if half of a usual day is left before the gap, or if all the older rows are left and lead right up to it, from six sources or more. Counting rows there took late baskets for a start, and held 2 of 53 sound nights of Online Retail. Taking the oldest row for the start was not possible: one very old row would then hold every night of a short window.

That still passed a lost day after only a few rows. Asking for two sources in place of six held sound nights of Online Retail, kept by arrival: 2 of 53 with 7 days, and 7 in place of 1 with 3 days.
But the runs of such a lake see its rows come late. So two sources are enough unless a run since that day has found a late row, which gave 0 and 1 again. Each table's eight oldest rows are kept, since a large table's sample has none of so few.
Handing on the late row's own time failed the test that an erased person leaves no trace, so only the day of the run is kept.

**The third fix.** One basket now marks a start, where it took two. And late rows excuse a few baskets only in a table whose start some run has seen move, by expiry or by a late row before it.
In a log that has only ever grown, late rows at its end say nothing of its start. The reason for the hold says that `promote` or `--window` settles it.
Online Retail, kept by arrival, holds the same sound nights as before: 1 of 53 with 3 days, and 0 of 53 with 7, by the second or by the day.
We also tried taking any older row for the start of such a log, however old. That held all three sound series with "a very old row" in `test_no_excuses.py`.

**The cost.** One more pass over a split's times. A peak day that leaves behind one late basket is held, if no run saw a row come late. It has the very rows of the wreck.
`test_a_late_basket_is_not_taken_for_the_start_of_a_window` used to pass that night, and now lets a run see the basket come.

**Still open.** With no stated window, a lost day passes as the oldest does if under six baskets precede it in a rolling lake with late rows, or if those few are days older.
These are the homes and rows of [wd4](wd4-three-late-rows-held-a-night.md) and of "a very old row", which are sound and recur.

**The tests** are `test_a_lost_day_has_not_expired_unless_the_window_has_passed_it`, the one after it, `test_late_rows_at_the_end_of_a_log_that_only_grows_excuse_no_lost_day_at_its_start`, and `test_a_few_baskets_that_were_seen_to_come_late_are_not_taken_for_the_start_either`.
