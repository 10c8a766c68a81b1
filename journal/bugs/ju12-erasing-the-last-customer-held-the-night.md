# ju12: erasing the last customer held the night

**Who found it.** An outside test of two weeks of use, on real logs.

**How it showed.** The night after was held as a backfill, and trained from nothing.

**Cause.** Its newest edge was older than the current run's, which had been erased.

**Fix.** The latest time of the newly erased rows stands in, both for the verdict and for the plan.

**Cost.** After an erasure, `approve` waits for `count_erased`.

**Test.** `test_erasing_the_last_customer_of_the_day_holds_no_night`.
