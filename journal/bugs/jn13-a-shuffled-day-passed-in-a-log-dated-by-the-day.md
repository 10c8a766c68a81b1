# jn13: a shuffled day passed in a log dated by the day

**Who found it.** An outside test of continued nights.

**How it showed.** The rest of a day came shuffled, and passed if the last run had its first rows.

**Cause.** A row was new only if it was later than the last run's end.

**Fix.** A sampled row is also new if the last run's sample would have had it and did not, on a day that has grown.

**Cost.** A late import into the days of the window is now judged too. The exam of the newest edges still goes by time.

**Test.** `test_the_rest_of_a_day_is_new_in_a_log_that_is_dated_by_the_day`.
