# Healthy workers were blamed while the stores were silent

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With every store paused, `cluster status` named all four workers as failing within about a minute.

**Cause.** An attempt that had lasted 5 s was taken as proof that storage worked, though a silent store takes 15 to 60 s to fail one.

**Fix.** An attempt is proof only if it succeeds, or has run for 5 s more than twice as long as the slowest failure of the outage.

**Test.** `test_silent_stores_get_no_worker_blamed_though_each_attempt_takes_long_to_fail`.

**Cost.** While all tasks are long, a worker that really is cut off is named up to four minutes later.
