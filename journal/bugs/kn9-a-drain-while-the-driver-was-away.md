# kn9: a drain while the driver was away repeated finished tasks

**Who found it.** A reading of the project's own records, then shown on real processes.

**How it showed.** Three workers of five left while the driver was paused for 30 s, and 21 tasks ran again.

**Cause.** A worker waited only 10 s for a driver, which is less than a driver's lease. A new turn also withdrew its notice, which ended the wait at once.

**Fix.** On Dask and Ray it waits 45 s, and only once under a nanny. Whoever waits holds a lock on the notice, which is then not withdrawn. A node of our own followed in [sw4](sw4-a-drain-as-the-leader-died.md).

**Cost.** With a dead driver, a worker takes 45 s to leave.

**Test.** `test_a_drained_worker_waits_for_a_driver_that_is_away_for_half_a_minute`, `test_workers_hand_over_their_scratch_to_the_next_driver`.
