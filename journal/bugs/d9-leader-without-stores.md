# A leader that reached no store stalled the run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The run waited until someone stopped the leader, though the workers and the standby reached every store.

**Cause.** The coordinator measured which stores it could reach, and nothing acted on that.

**Fix.** [A standby relieves a leader that makes no progress](../relieving-a-leader.md). Its pulse stops while its driver waits for storage and no sound task is running. An idle one gives way to a standby that reaches more stores.

**Test.** `test_a_standby_finishes_the_run_of_a_leader_that_is[cut off from the stores]` and `test_an_idle_leader_gives_way_only_to_a_standby_that_reaches_more_stores`.

**Cost.** The run loses about a minute. That page has the costs.
