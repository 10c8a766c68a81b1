# g7: a process that was paused inside a write locked everyone out of a folder home

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A second driver, `rollback` and readers all waited for a driver that had been stopped while it held SQLite's write lock.

**Cause.** The lock belonged to the process, and no lease ended it.

**Fix.** The catalog is now a log that takes no lock ([g8](g8-a-folder-home-on-two-machines.md)). The first stamp of `blobs/` had a lock too, and is now linked into place. Only `adopt` still takes a lock, for a few milliseconds.

Whatever takes a lock on an old `catalog.sqlite` runs in a small process of its own (`storage/sqlite_jobs.py`), which sets a kernel timer to send it SIGKILL after 5 s. That ends it even if it is stopped, and SQLite rolls its transaction back.
It is then tried again, with longer limits for a slow disk. Ctrl-Z does not reach it at all.

**Test.** `test_a_process_that_is_paused_anywhere_in_a_commit_keeps_nobody_out` and `test_a_process_that_is_paused_as_it_freezes_the_old_file_keeps_nobody_out`.

**Cost.** That of g8, and a process for each such use of the old file. The freezer of cgroup v1 delays even SIGKILL, and where no Python can be started the caller takes the lock itself. Neither was tested with a pause.

**Open.** `test_the_old_version_keeps_nobody_out_if_it_is_paused_in_a_write` is expected to fail. Version 0.3 checks nothing between taking the lock and confirming its commit.
So if we went on without it, it would wake and confirm a commit that is lost. Only killing it could help, and it is not ours to kill.
