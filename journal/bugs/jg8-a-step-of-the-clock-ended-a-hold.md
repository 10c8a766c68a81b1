# jg8: a step of the leader's clock ended a paused reader's hold

**Who found it.** An outside test of the guards.

**How it showed.** The reader woke to `BlobLostError` after two minutes.

**Cause.** `hold_hours` and `keep_hours` were measured between two readings of a wall clock.

**Fix.** `storage.catalog.timers` adds up what leaders have seen pass. See [timers](../timers-without-a-wall-clock.md).

**Cost.** One small commit for each pass of retention while something waits. A run may stay for one more night.

**Test.** `test_a_wrong_clock_ends_no_lapsed_hold`, `test_a_replaced_run_goes_when_its_time_is_up_whatever_the_clocks_say`.
