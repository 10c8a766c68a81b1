# A log that lost its second day became current (kn34)

**Found by** an outside test of the known limits.

**How it showed.** A day with 44% of the rows was lost while the day before it stayed, and `run` exited 0.

**The cause.** A window may leave late rows behind, and they were allowed half of the weight of the rows that went. So the larger a lost day was, the more it excused.

**The fix.** A stated window decides, as for kn4. Without one, the table's start must have moved. It has not if half of a usual day is left before the gap, or if all the older rows are left and lead right up to it, from six sources or more. Counting rows there took late baskets for a start, and held 2 of 53 sound nights of Online Retail. Taking the oldest row for the start was not possible: one very old row would then hold every night of a short window.

That still passed a lost day after only a few rows. Asking for two sources in place of six held sound nights of Online Retail, kept by arrival: 2 of 53 with 7 days, and 7 in place of 1 with 3 days.
But the runs of such a lake see its rows come late. So two sources are enough unless a run since that day has found a late row, which gave 0 and 1 again. Each table's eight oldest rows are kept, since a large table's sample has none of so few.
Handing on the late row's own time failed the test that an erased person leaves no trace, so only the day of the run is kept.

**The cost.** One more pass over a split's times. With no stated window, a lost day still passes, as the oldest day does, if all that precedes it is one basket, or a few in a lake whose rows come late.

**The tests** are `test_a_lost_day_has_not_expired_unless_the_window_has_passed_it`, the one after it, and `test_a_few_baskets_that_were_seen_to_come_late_are_not_taken_for_the_start_either`.
