# Ordinary days after an import were called thin (ue3)

**Found by** an outside test of the fixes to the checks.

**How it showed.** A log began with 30,000 rows of one date, and went on with 2,000 a day. A run three days later was held for having "under a quarter of the usual rows".

**The cause.** The usual day was the median of the current run's days, even if it had only one or two.

**What was tried.** With so few, the usual day was made no larger than the busiest new one. That let [wrong times become current](wd3-wrong-times-passed-in-a-short-log.md), so it was undone. One `promote` settles it.

**No rule can tell them apart.** The home has one run, of 15,000 rows of one day. Five days later, the same command is given those and 1,000 for each of the next five days.

| | The first day | The 5,000 new rows |
|---|---|---|
| Sound | An import | Five ordinary days |
| Wreck | An ordinary day | A third of the next day, dated up to four days too late. The rest has not come |

The tables are equal, and so are the date and the clock. To hold is the safe default, and the reason now says that `promote` settles it.

**The test** is `test_ordinary_days_after_an_import_are_a_wrecks_very_rows_and_one_promotion_settles_it`. A second reader checked the pair, and it is now among [the limits](../../docs/limits.md#what-the-checks-cannot-tell).
