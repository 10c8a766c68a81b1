# A leader whose log blocked kept its lease for ever

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With the log's pipe full, the run and its client outlasted their deadline, and every node showed as ready.

**Cause.** Another thread renewed the lease, whether or not the driver moved. Only the driver kept deadlines.

**Fix.** [A standby relieves a leader that makes no progress](../relieving-a-leader.md), and the pulse comes from the driver's own thread. A coordinator whose driver has been blocked for ten minutes ends, and is started again. A client gives up a minute after the deadline.

**Test.** `test_a_standby_finishes_the_run_of_a_leader_that_is[blocked]` and `test_a_client_keeps_the_deadline_if_the_leader_does_not`.

**Cost.** A client may now give up on a run whose leaders were away for over a minute, since they do not count that time. That page has the costs.
