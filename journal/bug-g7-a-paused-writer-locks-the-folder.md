# g7: a process that was paused inside a write locked everyone out of a folder home

**How it showed.** A second driver, `rollback` and readers all waited for a driver that had been stopped while it held SQLite's write lock.

**Cause.** The lock belonged to the process, and no lease ended it.

**Fix.** The catalog is now a log that takes no lock ([g8](bug-g8-a-folder-home-on-two-machines.md)). The first stamp of `blobs/` had a lock too, and is now linked into place. Only `adopt`, and the one move of an old catalog, still take a lock, for a few milliseconds.

**Test.** `test_a_process_that_is_paused_anywhere_in_a_commit_keeps_nobody_out`.

**Cost.** That of g8.

**Open.** `test_a_process_that_is_paused_as_it_freezes_the_old_file_keeps_nobody_out` is expected to fail. Whoever holds SQLite's lock may be a writer of 0.3, whose commit would be lost if we went on without it.
