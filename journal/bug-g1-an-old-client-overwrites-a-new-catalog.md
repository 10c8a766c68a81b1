# g1: a reader of an emptied home overwrote the next home's catalog

**How it showed.** A bucket was emptied and a new night published. A reader of the old home renewed its hold, wrote a checkpoint, and deleted the new log.

**Cause.** An empty listing after our own revision was taken for "up to date".

**Fix.** Every listing starts one object earlier, and must show the last object that the client believed. Otherwise the client fails with `CatalogReplacedError`, and a reader connects afresh.
A write that was already on its way is harmless too: each commit names its log and its parent, and a stray from another log is skipped. A checkpoint is followed by deletions only if its commit is still there.

Two cases remain, and each needs a process to stop between a listing and the request that follows it, while the operator acts. A compaction's deletions may then hit the new log, since S3 has no conditional bulk delete.
And a commit may land beyond the end of a *restored* log, where it cannot be told from a lost commit. Both are reported as damage, and neither gives a wrong answer.

**Test.** `tests/storage/test_replaced_and_damaged_logs.py`, in a bucket and in a folder.

**Cost.** No further request. Commits have two more fields, which 0.3 ignores.
