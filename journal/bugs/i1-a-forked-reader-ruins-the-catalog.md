# i1: a reader that forked destroyed a folder home's catalog

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A service opened a reader, forked, and closed its own. After the next night, every command ended in `database disk image is malformed`.

**Cause.** The child inherited SQLite's record of its locks, but not the locks. The parent's close deleted the write-ahead log, and the child later copied its stale pages over the file.

**Fix.** First, no SQLite connection crossed a fork. Then the catalog became a log that has no connections and no locks ([g8](g8-a-folder-home-on-two-machines.md)). A forked reader makes connections of its own, and never closes those that it inherited, on a cluster either.

**Test.** `test_a_child_that_outlives_its_parents_reader_shares_the_catalog_with_everyone`.

**Cost.** None that can be measured.

**A child that was forked beside a busy thread hung,** in 3 forks of 4, if that thread was opening a run. Python 3.11's `cached_property` has one lock for all instances, and the child inherited it held.
The readers' properties now get new locks in a child, and 294 such forks then all ended. `test_a_child_reads_though_another_thread_was_opening_a_run_as_it_was_forked` shows it.
