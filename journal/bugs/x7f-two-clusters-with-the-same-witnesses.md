# x7f: two clusters with the same keys and stores stopped each other's members

**Who found it.** The project's fault tests, on a busy machine: the second cluster of `test_every_promise_is_kept_while_operators_act_and_machines_sicken` never had a leader.
Its logs were not kept, so that this caused it is an inference. The test below shows the bug itself.

**How it showed.** A member killed its etcd and condemned its disk when the other cluster's member of the same name had counted further.

**The cause.** [x7e](x7e-a-witness-from-another-cluster.md) told clusters apart by their keys alone.

**The fix.** A heartbeat names its catalog by etcd's ID, and the witness's mark includes that.

**The test.** `test_a_second_cluster_with_the_same_keys_and_witnesses_stops_no_member`.

**The cost.** One more field in a heartbeat, which 0.3 ignores.
