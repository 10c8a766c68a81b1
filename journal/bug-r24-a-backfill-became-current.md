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
