# A log that lost its second day became current (kn34)

**Found by** an outside test of the known limits.

**How it showed.** A day with 44% of the rows was lost while the day before it stayed, and `run` exited 0.

**The cause.** A window may leave late rows behind, and they were allowed half of the weight of the rows that went. So the larger a lost day was, the more it excused.

**The fix.** A stated window decides, as for kn4. Without one, the table's start must have moved. It has not if half of a usual day is left before the gap, or if all the older rows are left and lead right up to it, from six sources or more. Counting rows there took late baskets for a start, and held 2 of 53 sound nights of Online Retail. Taking the oldest row for the start was not possible: one very old row would then hold every night of a short window.

**The cost.** None in time. With no stated window, a lost day that follows only a few stragglers still passes, as the oldest day does.

**The test** is `test_a_lost_day_has_not_expired_unless_the_window_has_passed_it`.
