# re9: a busy, healthy worker was killed at a switch

**Who found it.** An outside test of the server.

**How it showed.** Over a slow link, a connection was reset 44 s after a promotion.

**Cause.** An idle worker had little to warm, and its time set everyone's deadline.

**Fix.** Workers beat in shared memory. One is killed if it stops, or if its load takes ten minutes more than ten times the first's.

**Cost.** A load that hangs in a live worker delays a new run for that long. The log and the metric show it.

**Test.** `test_a_worker_that_is_slow_to_load_is_not_killed_and_takes_stock_lists`.
