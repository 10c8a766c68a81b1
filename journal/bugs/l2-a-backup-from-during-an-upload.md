# l2: a backup from during an upload deleted that graph

**Who found it.** A tester of the operator's tools.

**How it showed.** `catalog/` was backed up during an upload, which was then confirmed. Under that backup, retention deleted the graph's blobs, and so did `upload` and `graphs --remove`. With the later catalog put back, the graph was listed and lost.

**The cause.** The backup has the note that the space was begun, and no more. A killed upload leaves the very same.

**The fix.** The evidence must lie outside the catalog. After its commit, and before it returns, an upload puts one small blob with a fixed content in the space. A note that a space was begun does not cover one that has this blob.

**The test.** `test_a_backup_that_was_made_during_an_upload_does_not_delete_that_graph`. `test_an_upload_that_does_not_succeed_leaves_no_blobs` now expects that blob too.

**The cost.** One more blob for each part. Under the backup the graph's blobs stay until `adopt --delete-unknown`.

A run's snapshot from such a moment is still freed. Repeating the command takes it again from the input.

## The blob was away, or had not been repaired

**Who found it.** A tester of the fixes.

**How it showed.** The graph was still deleted under the backup if the two stores with that blob started late, or if their disks had been replaced, one at a time.

**The cause.** No answer was taken for no blob, and the leader did not list the blob for repair.

**The fix.** Such a space is freed only when every store has said that it has no such blob. The leader and `verify` list each one of which a likely holder has a copy.

**The test.** `tests/storage/test_confirmations.py`. `test_a_part_whose_list_is_lost_does_not_stop_the_repair_of_the_others` now expects those blobs too.

**The cost.** A killed upload's blobs stay while any store is away. Each listing for repair asks the stores once more.
A part of 0.3 has no such blob, so one that is not found is not missed.

**Found later,** by another such tester. One paused store held up `upload` and `graphs --remove` for 95 s, only to keep the space. The stores are now pinged first: `test_a_paused_store_is_not_waited_for_only_to_keep_a_space`.
A leader of 0.3 does not repair this blob. So if a store is replaced under one, `verify` fails for it until the leader is upgraded, or the upload is repeated.
That breaks no promise. `verify` tells the truth, the graph has both its copies, and only this version heeds the blob. Its leader puts it back unaided, even if both copies have gone.

## Many stores were added at once

**Who found it.** The developer of the last fix noted it, and another reproduced it.

**How it showed.** Neither holder of the blob was a likely one any more, so it was not listed for repair. Once both had been replaced, the backup could delete the graph again.

**The fix.** Every 30 s the leader writes the blob of each part in the catalog of which no likely holder has a copy. That also covers the parts of 0.3, and those whose upload was killed just after its commit.
To search all the stores instead would have made each repair wait for any silent one.

**The test.** `test_a_confirmation_outlasts_its_old_stores_after_many_were_added`, `test_a_leader_confirms_a_stored_graph_whose_confirmation_it_does_not_find`.

**The cost.** One more question about each part, for a fiftieth of the leader's time at most. If a graph is removed just then, the blob may stay until the next clean-up.
