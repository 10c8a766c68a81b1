# vc1: a table on Dask or Ray waited for itself in a home of late 0.4

**Who found it.** An outside test of the operator's tools.

**How it showed.** It said that it was waiting for an earlier version's run, and kept the night waiting too.

**Cause.** The fix of uc5 made the table's home a reader's, but its invitation opened the home again as a writer. That tried to shut older releases out, and took the table's own lease for theirs.

**Fix.** The invitation says whether it is a reader's.

**Cost.** None.

**Test.** `test_a_readers_guests_shut_no_older_release_out`.
