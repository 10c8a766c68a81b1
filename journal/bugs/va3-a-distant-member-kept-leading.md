# A member with slow links went on leading etcd (va3)

**Found by** an outside test of the cluster's network.

**How it showed.** The packets of one member of four took 0.3 s longer each way. It led etcd, and a night of 15 s had not ended after four minutes. Cutting that member off did no harm.

**The cause.** Raft's heartbeats still passed, and so did the one entry by which a leader checks itself. But a commit takes many round trips to the leader, and its limits are fixed.

**The fix.** The leader times a call to the others in each checkup. If all that answer have been over 0.2 s away for 20 s, and its own etcd has not, it hands over. Longer limits would have left every commit slow, and a paused member noticed later.

**The cost.** Two more calls every five seconds. Members that are all so far apart take turns at leading.

**The test** is `test_a_leader_hands_over_if_only_its_links_are_slow`.
