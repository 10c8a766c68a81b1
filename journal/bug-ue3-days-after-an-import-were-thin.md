# Ordinary days after an import were called thin (ue3)

**Found by** an outside test of the fixes to the checks.

**How it showed.** A log began with 30,000 rows of one date, and went on with 2,000 a day. A run three days later was held for having "under a quarter of the usual rows".

**The cause.** The usual day was the median of the current run's days, even if it had only one or two.

**The fix.** With so few, the usual day is no larger than the busiest new one. So thin days that follow a full one are still held, and so is a log that falls as far after three full days or more.

**The tests** are `test_ordinary_days_after_an_import_are_not_thin` and `test_rows_that_are_dated_too_late_are_held_after_a_single_day_too`.
