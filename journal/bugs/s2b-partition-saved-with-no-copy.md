# s2b: a partition was called saved with no copy

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A task had written its partition, and was held up before it reported. Meanwhile the copies went from the stores, as when those are replaced in turn. The partition then got its receipt.
The run would have waited 15 minutes for it, and trained a saved partition again. With one copy left, it was called saved until the next repair found it.

**The cause.** As [s2](s2-upload-with-lost-blobs.md): nobody repairs a blob that the leader has not heard of, and the receipt rested on the put's two confirmations, however old.

**The fix.** When a partition is reported, the leader counts its copies, and makes those that lack, just as it does before it publishes. Only then is there a receipt. If no copy is found, the task runs again at once.
A leader that cannot reach the stores has the workers count. From then on the leader's repairs cover the blobs, and a leader that is paused before its commit loses its lease.

**Publication was sound.** Its count comes after the last task, the repairs go on until the commit, and that is fenced. Other tasks' receipts promise nothing: their blobs are counted then, or made again.
A folder or a bucket has no stores to replace, so nothing is counted there.

**The test.** `test_a_partition_whose_copies_went_before_it_was_reported_is_not_called_saved`, on a real cluster, `test_a_partition_gets_no_receipt_while_it_lacks_a_copy`, `test_a_partition_that_was_lost_before_it_was_reported_is_trained_again_at_once`.

**The cost.** Four small requests for each partition, and a few seconds if a store is silent. If both holders are away at that very moment, or the leader changes, a finished partition that was not yet saved is trained again.
