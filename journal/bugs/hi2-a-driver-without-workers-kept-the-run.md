# hi2: a driver that had lost its scheduler kept the run from a second one

**Who found it.** An outside record of clients on Dask.

**How it showed.** The repeated command did nothing for 200 s.

**Cause.** The first renewed its lease although it could not work.

**Fix.** `GivingWay` ends a turn after 20 s without workers, if another command has asked for that turn. The time doubles with each use.

**Cost.** Two commands of one run may swap turns while their workers are slow to come.

**Test.** `test_a_second_driver_takes_the_run_from_one_that_has_lost_its_scheduler`.
