# A backfill of a missed night became current

**How it showed.** A graph whose newest edge was of 1 January replaced one of 6 January, with exit code 0.

**Cause.** Only the order of submission was known.

**Fix.** The census has the time of the latest edge whose date is believed, and a night that ends over an hour before the current one is held. If
enough of the current run's dates were wrong to be believed, the next night still passes, provided that it ends no earlier than the night before and
[its edges move on](bug-r14-paths-that-took-turns-were-held.md). For edges without times, the Airflow example refuses a date that is older than one
which it has made.

**Test.** `test_a_night_that_is_backfilled_does_not_replace_a_later_one`, `test_a_night_with_wrong_dates_does_not_hold_the_next`, and
`tests/deploy/test_airflow_backfill.py`, which has a stand-in for Airflow.

**Cost.** One more field in the census. The first night after a run of 0.3 is not checked. Outside that example, nothing tells an unseen old night
without times from a new one.

**Found later.** The exception for wrong dates let backfills through. After a gap as long as the window, a night from within the gap seemed to move on. We took every three of 22 nights of
Online Retail, Amazon Beauty and the drifting market, and gave the middle one last: 1,058 of 7,700 passed, and now none does. The exception now needs the dates to have leapt
further ahead of tonight than tonight is past the last sound night. It also held sound nights: the correction of the wrong night itself, and the night after two wrong ones.
`test_a_night_from_within_a_long_gap_does_not_replace_the_one_after_it` and `test_nights_with_wrong_dates_hold_neither_their_correction_nor_a_later_night` show these.
The cost: after dates that were ahead by two days or less, one sound night may be held.

**Still open.** A backfill without times, under a new path and ID, becomes current (`test_a_backfill_without_times_does_not_replace_a_later_night`, expected to fail). Its sketch undoes
the last night's changes, but so does a sound night after a bad one, which must not be held.
