# K8: a failed put could delete a copy that another had confirmed

**Who found it.** An outside reading, in search of [the blob that had one copy](a-verify-saw-one-copy-once.md).

**How it showed.** Only in a test. Two puts of one blob overlap on a disk, as raced tasks' do. The first is confirmed, and the second then fails to sync its folder.

**Cause.** The second had seen no file at its start, so it deleted the one that was there. Nothing shows that this is what `verify` saw then.

**Fix.** A put deletes nothing. Its copy is noted as failed, and is repaired. The fault test now also counts the copies of all confirmed blobs on the disks, with caches and snapshots, in one look.

**Cost.** A task that writes to its own machine's disk notes that failure only for itself, so the store may count a copy whose name is not yet durable.

**Test.** `test_a_put_that_fails_to_sync_takes_no_copy_that_another_has_confirmed`, `test_every_promise_is_kept_while_operators_act_and_machines_sicken`.
