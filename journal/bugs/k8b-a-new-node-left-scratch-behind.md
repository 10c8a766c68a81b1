# k8b: naming a new worker left scratch behind

**Who found it.** A tester who tried to break the fix of [k8](k8-a-leader-did-not-know-new-stores.md).

**How it showed.** A worker was added to `cluster.toml`, and no node was restarted. A run's peak of scratch rose from 56 to 86 MB.

**The cause.** The leader took up the new name at once, and deleted scratch from the nodes that its new placement prefers. Workers write by the old placement until they are restarted, so their own copies stayed until a sweep.

**The fix.** The leader deletes by each placement that it has had since it started. One that is restarted before the workers still knows only the new one, and leaves that scratch to the sweep.

**The test.** `test_scratch_is_deleted_from_a_worker_that_has_not_heard_of_a_new_one`.

**The cost.** A deletion names a few more nodes, from the edit until the coordinator is restarted.
