# n1: rows that were deleted from a log excused its backfill

**Found by** a tester who attacked the recent fixes.

**How it showed.** Some shoppers were erased from a log, and the last run lacked them. A night of five days before was then backfilled from the same log, and became current.

**Cause.** A night that ends before the current one [is excused](r24-a-backfill-became-current.md) if its edges move on from the last two runs. The deletion was one change that it kept, and the days that it lacked passed for its own.

**Fix.** The excuse says that the dates of every night after the last sound one are wrong. So the edges must now move on from each of those nights, and not only from the last.
That was not enough if every night deleted rows, since a sketch does not say whether a change added an edge or removed one. So the census also notes which five bytes of each relation's sketch have its newest edges.
A night that lacks the current run's newest edges, while that run has the night's own, is never excused.

**Test.** `test_rows_that_were_deleted_from_a_log_do_not_excuse_its_backfill` and `test_a_backfill_is_held_though_its_log_loses_far_more_rows_than_it_gains_on_every_night`.
`test_wrong_dates_in_a_log_that_loses_rows_hold_no_later_night` shows that the excuse still works.

**Cost.** After several nights of wrong dates, one `promote` is needed if any of them repeated the one before, or no longer shares edges with tonight.

**A twin.** A tester of this fix found that wrong dates then held the later nights if a refresh among them had added too few edges to show in a sketch. Such a step is now passed over, if another shows the way.
`test_wrong_dates_hold_no_later_night_though_a_refresh_added_hardly_a_row` shows it.
