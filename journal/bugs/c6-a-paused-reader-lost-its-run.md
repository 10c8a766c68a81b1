# c6: a paused reader lost its run

**Found by** a tester of the clients and connectors, and on a cluster by the tester who held histories against the list of promises.

**How it showed.** A reader of a folder was stopped for 130 s, and three runs were published. When it woke, its run had been deleted.

**Cause.** A hold ends two minutes after its last renewal, so that a dead reader keeps nothing.

**Fix.** Every reader of a folder now also [marks its run](g21-a-reader-that-cannot-write.md). That lock ends with the process, and not with a pause.

**Test.** `test_a_reader_that_is_paused_until_its_hold_has_ended_keeps_its_run_in_a_folder`.

**Cost.** Two open files for each reader.

**Why the rest cannot be mended.** On a cluster or in a bucket, a reader that is paused or cut off sends exactly what a dead one does: nothing. Retention must delete the run in both cases or in neither. If in neither, each reader
that dies keeps a run for good, which breaks `keep_runs` and "Erasing a person". A longer lease only moves the limit, as `keep_hours` already does. `test_a_paused_reader_keeps_its_run_where_it_can_lock_nothing` is expected to fail.

One case does differ: the kernel of a process that is only stopped keeps its connections open. So a cluster's gateway could renew a hold for as long as a connection lasts. That was not built.
It is a new protocol, the hold would end with that gateway, and it does nothing for a reader that is cut off, for a suspended machine or for a bucket.
