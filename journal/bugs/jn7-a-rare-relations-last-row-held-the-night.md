# jn7: a rare relation's last row held the night

**Who found it.** An outside test of continued nights.

**How it showed.** Three chargebacks left the window, and "all 3 edges" were gone.

**Cause.** Only tonight's relations were compared, and one with no day in common had no excuse.

**Fix.** Every relation of the last run is compared. Its expired rows are taken off, unless it gained rows so steadily that their lack is a failed feed.

**Cost.** None.

**Test.** `test_the_last_rows_of_a_rare_relation_may_expire_but_not_go_before`, `test_a_feed_that_fails_in_a_window_of_one_day_has_not_just_expired`.
