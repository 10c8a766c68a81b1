# A day whose times were coarsened is taken for a lost one (ze5)

**Found by** an outside test of the checks.

**How it showed.** A lake cut each day's times to the hour at ten days of age. Every night was held, and `promote` settled only that one.

**The cause.** [The check for a lost day](ck1-a-day-lost-in-the-middle-passed.md) knows a row by a hash that includes its time.

**It is open.** Two mends were weighed, and neither was built. Matching rows by their ends works only in a table that is sampled whole, since other times draw another sample.
Excusing a day that has as many other rows would pass one that was written again with wrong ids at both ends, which is the worse mistake. So is undoing the check.
The reason now names `max_turnover`, which turns this check off for the relation.

**The tests** are `test_an_old_days_times_may_be_cut_to_the_hour`, which is expected to fail, and `test_an_old_day_that_comes_back_with_other_ids_at_both_ends_is_held`, which a fix must keep.
