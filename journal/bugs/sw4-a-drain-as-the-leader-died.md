# sw4: a drain repeated finished tasks if the leader died at that moment

**Who found it.** It was left over from [kn9](kn9-a-drain-while-the-driver-was-away.md), and was then shown on a real cluster.

**How it showed.** The coordinators were killed, and both workers got SIGTERM. They left before the next leader had taken their scratch.

**Cause.** On bare machines a worker waited only 10 s for a leader, and not at all if it knew that it had none. And a new leader asked only the workers that had joined it.

**Fix.** A worker that has scratch waits 45 s, as on Dask and Ray. A new leader begins by asking every worker of the cluster whether it is leaving.

**Cost.** Stopping a whole cluster with SIGTERM takes 45 s and not 10, if its workers have scratch.

**Test.** `test_workers_hand_over_their_scratch_to_the_next_leader`.
