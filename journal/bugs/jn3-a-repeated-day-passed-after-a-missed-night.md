# jn3: a repeated day passed after a missed night

**Who found it.** An outside test of continued nights.

**How it showed.** Sunday's file was Saturday's, and passed if no night was made on Saturday.

**Cause.** New days were set against the current run's days alone, and only by UTC.

**Fix.** Each is set against the new days before it too, both by UTC and in days that begin where the last run ended.

**Cost.** A second pass over the sampled pairs, unless the last run ended within an hour of midnight.

**Test.** `test_a_day_may_not_repeat_another_that_is_new_too`.
