# Ordinary days after an import were called thin (ue3)

**Found by** an outside test of the fixes to the checks.

**How it showed.** A log began with 30,000 rows of one date, and went on with 2,000 a day. A run three days later was held for having "under a quarter of the usual rows".

**The cause.** The usual day was the median of the current run's days, even if it had only one or two.

**What was tried.** With so few, the usual day was made no larger than the busiest new one. That let [wrong times become current](bug-wd3-wrong-times-passed-in-a-short-log.md), so it was undone, and the bug is open. One `promote` settles it.

**The test** is `test_ordinary_days_after_an_import_are_not_thin`, which is expected to fail.
