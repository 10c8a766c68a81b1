# The minutes of a run ID were read as a time zone (us10)

**Found by** an outside test of a week of nights and refreshes on a bucket.

**How it showed.** The run `2026-03-10T09-15` got the date 2026-03-11T00:00. Its window lost 15 hours of rows, and the next sound refresh was held.

**The cause.** Only the day was checked before `datetime.fromisoformat`, which reads `09-15` as 9 o'clock in UTC-15, and `09.15` as 9 o'clock.

**The fix.** The whole text must match a pattern that has one reading. A hyphen and digits straight after the hour do not, since `09-05` is both five past nine and 9 o'clock in New York.
`--date`, `--since`, `--until` and `--as-of` refuse such text, and such an ID states no date, so the newest edge stands in. Reading the digits as minutes would have been another guess.

**The tests** are `test_minutes_are_never_taken_for_a_zone_or_dropped` and `test_a_moment_with_one_reading_has_it`.
