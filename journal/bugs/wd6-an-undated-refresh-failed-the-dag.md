# A refresh without a date failed the nightly DAG (wd6)

**Found by** an outside test of the fixes to the checks.

**How it showed.** Another scheduler's refresh had read past midnight. The night was held, as it would undo that run, and nothing was exported.

**The cause.** The DAG looked only at runs that have a date.

**The fix.** It also reads as far as the newest edge of a current run that has none, or the start of one that is still running.

**The cost.** One call of `status` for each such run.

**The test** is `test_so_it_is_beside_a_refresh_that_has_no_date`.
