# A table was marked after a rollback (us13)

**Found by** an outside test of tables on Dask.

**How it showed.** A table waited for workers while its run was rolled back. `rollback` exited 0, and `_SUCCESS` then appeared.

**The cause.** Only a run's own export committed [a delivery](../delivery-in-the-catalog.md), or asked about rollbacks at all. `export` and `groups` had the same hole.

**The fix.** Every writer commits a delivery before it marks. One with no record has a key of its own, and deletes it afterwards, so a rollback never needs the place of a finished export. Whoever opens a run that is already rolled back must have named it, and is served.

A client that may only read the catalog can tell no rollback where it writes. Its last look and its mark are two steps in two systems, so a pause between them cannot be stopped. It looks again afterwards, takes its mark back, and exits 3. We did not let readers commit deliveries, since a reader could then fail every rollback, and choose where it deletes drafts.

**It was taken back for `export`.** Two fault tests failed: an open reader must be served through a rollback, and without the catalog.

**The cost.** Two commits, and a table or a list of groups now waits for the catalog before it marks.

**The tests** are in `tests/export/test_rollbacks.py`.
