# jk16: a drained worker kept its scratch, unlisted

**Who found it.** An outside test of the connectors.

**How it showed.** Its disk had the id, and `erase --status` said finished.

**Cause.** Nothing cleared a worker that left before the run's end, and see jo15.

**Fix.** A worker that a driver has released deletes its scratch. Nobody sees that, so it also stays listed until it is named.

**Cost.** If the home could not take the last copies, a worker that returns no longer has them, and they are made again.

**Test.** `test_a_worker_that_leaves_deletes_its_scratch_once_a_driver_has_released_it`.
