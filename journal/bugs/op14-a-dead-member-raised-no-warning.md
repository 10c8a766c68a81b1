# A dead catalog member raised no warning (op14)

**Found by** an outside test of the operator's tools.

**How it showed.** A zone came back without one of its members. `cluster status` had no warning, so another zone was taken away, and no reader could open a run.

**The cause.** The warning named only members that etcd does not list as voters. A dead one stays listed, and so does one that waits for its volume.

**The fix.** A member must also answer, and have its etcd running.

**The cost.** There is a warning while any member restarts.

**The test** is `test_a_member_that_etcd_lists_and_that_cannot_vote_is_named`.
