# jh13: a dead reader's hold on a lost run ignored `hold_hours`

**Who found it.** An outside check of recorded histories.

**How it showed.** `adopt --delete-unknown` deleted none of that run, however often it was given.

**Cause.** Only holds on the catalog's own runs were timed.

**Fix.** So is any on a space that the stores have and no writer has noted.

**Cost.** None.

**Test.** `test_a_lapsed_hold_on_a_run_that_the_catalog_has_lost_is_timed_too`.
