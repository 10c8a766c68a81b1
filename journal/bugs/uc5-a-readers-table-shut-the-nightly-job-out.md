# uc5: a reader's table shut the nightly job out

**Who found it.** An outside test of upgrades and backups.

**How it showed.** After an upgraded reader gave `groups` or `similar --all` on a folder of late 0.4, that release's `run` failed for good.

**Cause.** A table opened the home as a writer, whose first commit puts up the barrier.

**Fix.** In a folder or a bucket it opens the home as a reader. It commits only holds, a note and its turn to lead, which do an older release no harm. A folder of 0.3 or earlier is the exception, as nothing can be committed there until its catalog is moved.

**Cost.** The first change that this release makes to a home waits, or exits 1, while a table is being made.

**Test.** `test_a_table_that_an_upgraded_reader_makes_shuts_no_older_release_out`.
