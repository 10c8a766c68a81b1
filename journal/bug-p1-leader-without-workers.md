# A leader that the workers could not reach kept leading

**How it showed.** With the links between the leader and the workers cut, a night of 8 s had not ended after 420 s, and nothing was named.

**Cause.** The lease showed only that the leader could reach etcd.

**Fix.** [A standby relieves a leader that makes no progress](relieving-a-leader.md). Its pulse stops while it has reached no worker, or its calls start nowhere. If its successor gets on, `cluster status` names it for an hour.

**Test.** `test_a_standby_finishes_the_run_of_a_leader_that_is[cut off from the workers]`.

**Cost.** If the workers really are all down, the leader changes needlessly. That page has the costs.
