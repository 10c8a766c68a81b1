# hi3: a driver exited in mid-run if its bucket returned before its scheduler

**Who found it.** An outside record of clients on Dask.

**How it showed.** Exit 1, and nobody drove the run.

**Cause.** Each new turn connected as the first does, with a limit of 30 s.

**Fix.** Only a command's first connection has that limit, on Dask and on Ray.

**Cost.** None.

**Test.** `test_a_driver_that_has_lost_its_turn_waits_for_its_scheduler`, on Dask.
