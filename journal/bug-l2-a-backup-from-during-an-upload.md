# l2: a backup from during an upload deleted that graph

**Who found it.** A tester of the operator's tools.

**How it showed.** `catalog/` was backed up during an upload, which was then confirmed. Under that backup, retention deleted the graph's blobs, and so did `upload` and `graphs --remove`. With the later catalog put back, the graph was listed and lost.

**The cause.** The backup has the note that the space was begun, and no more. A killed upload leaves the very same.

**The fix.** The evidence must lie outside the catalog. After its commit, and before it returns, an upload puts one small blob with a fixed content in the space. A note that a space was begun does not cover one that has this blob.

**The test.** `test_a_backup_that_was_made_during_an_upload_does_not_delete_that_graph`. `test_an_upload_that_does_not_succeed_leaves_no_blobs` now expects that blob too.

**The cost.** One more blob for each part. It has two copies, but only a repeated upload repairs it. Under the backup the graph's blobs stay until `adopt --delete-unknown`.

A run's snapshot from such a moment is still freed. Repeating the command takes it again from the input.
