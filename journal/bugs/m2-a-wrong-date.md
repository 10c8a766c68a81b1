# One row with a wrong date spoiled every bias

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One row of 293,385 was dated a year ahead. Every other edge then counted as old, the bias's correlation with the degree fell from .82 to -.38,
and Recall@20 on the next nights from .118 to .098. The night became current. A row five days ahead left five nights unscored.

**Cause.** "Now", and the manifest's `latest`, were the plain maximum of the times.

**Fix.** `stray_times` finds where the log ends: the latest time at which, for no span of an hour or more, the last span has under a hundredth of the rows of the
three before it. Later rows count as undated, and the run says about how many there are. A fixed quantile was not used, because it would move the end of a sound log, and
the next night would then be scored on edges that had been trained on. Counting the strays as new was not either, because they stay in the snapshot and would be new for ever.

It cannot tell wrong dates that are over a hundredth of the rows before them, unless they are after 2199. And a true trickle that follows a flood is taken for strays
until it has grown, unless `as_of` vouches for it. A split is summarised by a few hundred times, so in a borderline case the end may depend on how the rows are divided among files.

**Tests.** `test_a_few_wrong_dates_change_no_bias_and_leave_no_night_unscored`, in `tests/pipeline/test_time.py`, and `tests/pipeline/test_stray_times.py`.

**Cost.** Each split sorts its times. A sound log ends where it did. The census has one more field.

**What the fix broke, and what it missed.** Three things were mended later.

- A log that dwindles to about a hundredth, as over a quiet weekend, could end earlier tonight than last night, because the summaries are coarse. That holds a sound night
  as "older". The census now also has the end by a three times more lenient limit, and a night is older only if that is. `test_a_log_that_dwindles_is_never_taken_for_an_older_night`.
- After a million rows that were stamped with the time of their import, sixty days of true dates were all taken for strays. So were true dates beside 99% of zeros.
  A log that goes on from a flood is now judged by itself once it has 100 rows, and times up to 0 are not counted.
- A placeholder such as 2099 in over 1% of the rows was believed. Up to a quarter of the rows are now strays if they follow five years of silence.

The last two are cases in `test_stray_times.py`.

**Rows after a pause.** Over 1% of the rows were still believed if they were under five years ahead, and so was one wrong row in a tiny log. A log that resumes after a pause was thought to look the same, but it differs in two ways:
it goes on, which a placeholder does not, and at about its usual rate, which one wrong clock does not. So a minority after a pause of a week or more is now on probation, as [reading.md](../../docs/reading.md#time) says. This replaces the rule of five years.
The tests are `test_a_minority_after_a_pause_is_not_believed`, and one more case in `test_time.py`.

It costs a log that really resumes some nights in which its new rows count as undated, with a warning. With a pause of 10, 20, 60 and 180 days put into Online Retail, those were 0, 1, 4 and 11 nights, where they had been 0, 0, 1 and 1.
Without one, none of its nights was affected. Of random sound logs, 2% to 14% lose their last date if they have 5 rows, and none with 20 rows or more unless they are very bursty (1% to 7%).

**Open.** Wrong dates are believed if they follow the true ones with no pause at over 3% of the rate, or go on for weeks at the usual rate. Those are, row for row, the times of a sound log that has lost most of its traffic, and of one that has resumed.
No function of the input can serve both. The time of the snapshot would tell them apart, but the same input would then give other bits on another day, against promise 4. `--as-of` gives that time as a setting.
A hold changes no bit, so the clock now [holds a night whose dates leap into the future](m2b-many-dates-in-the-future.md).
`test_a_twentieth_of_a_years_rows_may_have_the_wrong_year` is expected to fail.
