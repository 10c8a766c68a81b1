# A backfill of a missed night became current

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A graph whose newest edge was of 1 January replaced one of 6 January, with exit code 0.

**Cause.** Only the order of submission was known.

**Fix.** The census has the time of the latest edge whose date is believed, and a night that ends over an hour before the current one is held. If
enough of the current run's dates were wrong to be believed, the next night still passes, provided that it ends no earlier than the night before and
[its edges move on](r14-paths-that-took-turns-were-held.md). For edges without times, the Airflow example refuses a date that is older than one
which it has made.

**Test.** `test_a_night_that_is_backfilled_does_not_replace_a_later_one`, `test_a_night_with_wrong_dates_does_not_hold_the_next`, and
`tests/deploy/test_airflow_backfill.py`, which has a stand-in for Airflow.

**Cost.** One more field in the census. The first night after a run of 0.3 is not checked.

**Found later.** The exception for wrong dates let backfills through. After a gap as long as the window, a night from within the gap seemed to move on. We took every three of 22 nights of
Online Retail, Amazon Beauty and the drifting market, and gave the middle one last: 1,058 of 7,700 passed, and now none does. The exception now needs the dates to have leapt
further ahead of tonight than tonight is past the last sound night. It also held sound nights: the correction of the wrong night itself, and the night after two wrong ones.
`test_a_night_from_within_a_long_gap_does_not_replace_the_one_after_it` and `test_nights_with_wrong_dates_hold_neither_their_correction_nor_a_later_night` show these.
The cost: after dates that were ahead by two days or less, one sound night may be held.

**Without times.** A backfill under a new path and ID still became current. It undoes the last night's changes, but so does a sound night after a bad one. The sound night also has changes of its own, and the backfill
has next to none. So a night is held if its edges lie between two nights in a row, or if the first two steps that the home remembers both lead away from it (`checks.is_backfill`). Only the nights that led to the current one count,
back to the last that was fresh or had a concern. This needed a longer sketch, of 2,048 bytes. A night is also held if its newest file is over an hour older than the current run's, unless its edges move on.
`test_a_backfill_without_times_does_not_replace_a_later_night` and `test_old_files_without_times_are_held_unless_their_edges_move_on` show these, and [the sound nights](../holds-on-sound-nights.md) have the counts.
The cost: a correction that only undoes some of the current night's changes needs a `promote`, unless it is made in place. So does a second night whose files are older than the first's.

**Still open.** A backfill in new files passes if it is older than all the nights of a home that has only two, or so old that it shares no changes with any. Nights 3, 4 and 0 differ from each other just as a sound night,
one that only added junk, and a later sound one do. `test_a_backfill_without_times_is_known_in_a_home_of_two_nights` is expected to fail.
