# A leader that was short of memory failed every run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Three runs in a row failed with "can't start new thread", while the standby was sound.

**Cause.** The driver tried three times on the same machine, and then blamed the run.

**Fix.** After three unexpected errors the driver puts the error in [its pulse](../relieving-a-leader.md), and a standby takes over at once. The run fails if a second coordinator meets an error before it advances, or if none comes in 90 s. A coordinator that is started again no longer takes its own lead back before a standby can.

**Test.** `test_a_standby_finishes_the_run_of_a_leader_that_is[short of memory]` and `test_an_error_that_two_drivers_meet_is_the_runs`.

**Cost.** A run that really does break the driver fails one change of leader later, or 90 s later if the standbys are down.
