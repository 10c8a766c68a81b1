# A day that was lost in the middle of a log held nothing (ck1)

**Found by** [a second reading of the limits](../checking-the-limits-of-the-checks.md), which said that such a gap is also a shop that was closed.

**How it showed.** A log of twelve days lost its fourth and fifth, inside a stated window, and no check held it.

**The cause.** Lost rows were sought only in a table's newer half. Older ones counted only towards the fifth by which a relation may shrink.

**The fix.** A night is held if a table has lost all its sampled rows over a day or more, and has kept those on both sides. Any 24 hours count, so the time zone does not matter.
As everywhere, the loss must take more than a few erased nodes. The rows before it must be as many, and lead right up to it, with no longer a pause than the table has later.
Without that, a window that rolls in a table which also keeps an import would be held on every night.

**The cost.** Purging a bad day needs one `promote`. So does the first day that expires just after an import which stays. A relation with a `max_turnover` is not judged so.
An old loss that is shorter than a day, or that leaves some of each day, or that has under six sampled rows, still counts only towards the fifth.

**The tests** are `test_a_day_that_is_lost_in_the_midst_of_a_long_log_is_held` and the two after it.
