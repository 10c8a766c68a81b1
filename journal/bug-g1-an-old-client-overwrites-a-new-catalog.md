# g1: a reader of an emptied home overwrote the next home's catalog

**How it showed.** A bucket was emptied and a new night published. A reader of the old home renewed its hold, wrote a checkpoint, and deleted the new log.

**Cause.** An empty listing after our own revision was taken for "up to date".

**Fix.** Every listing starts one object earlier, and must show the last object that the client believed. Otherwise the client fails with `CatalogReplacedError`, and a reader connects afresh.
A write that was already on its way is harmless too: each commit names its log and its parent, and a stray from another log is skipped. A checkpoint is followed by deletions only if its commit is still there.

Two cases remain, and each needs a process to stop between a listing and the request that follows it, while the operator acts. A compaction's deletions may then hit the new log, since S3 has no conditional bulk delete.
And a commit may land beyond the end of a *restored* log, where it cannot be told from a lost commit. Both are reported as damage, and neither gives a wrong answer.

**Test.** `tests/storage/test_replaced_and_damaged_logs.py`, in a bucket and in a folder.

**Cost.** No further request. Commits have two more fields, which 0.3 ignores.

**Open.** `test_a_deletion_that_is_on_its_way_does_no_harm_to_the_next_home` and `test_a_commit_that_is_on_its_way_does_no_harm_to_a_restored_catalog` are expected to fail.
If the deletion takes the whole of a young log, the home looks as if it had no catalog. No look before a request helps, since the pause may follow it.
Logs that never share a name would end the first case for an emptied home, but not for a restored one, and 0.3 could not read them.

**Tried, and not kept.** Each of these made one of the two tests pass, and did new harm.

- *A writer deletes its own commit on finding the catalog replaced.* In an emptied home, the next log may already have skipped that stray and gone on, so the deletion left a gap in a sound catalog.
  And if the commit before it had really been lost, the deletion hid that: the log looked sound, without a confirmed commit. Nor can a reader mend it, since a late commit and a lost one leave the same objects.
- *A new log begins with a checkpoint at a random revision,* so that old deletions miss it. Two first writers then no longer race for one name, and the slower one's checkpoint displaced a confirmed commit. A restored log was still deleted.

A deletion that is conditional on the ETag would not save a restored bucket either: the restored object has the same name, bytes and ETag. obstore 0.12 also has no such call.

**Left to try.** For an emptied home, let commit 1 settle the race and name the rest of its log, which is a format that 0.3 cannot read. In a folder, delete through a descriptor of `catalog/` that was opened before the listing, which helps if that folder was removed or renamed.
For a restored home, have a restore go through a command that begins a new log from the copy. With a plain copy, only deleting by version ID, or never deleting, could be safe.
