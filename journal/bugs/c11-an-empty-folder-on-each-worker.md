# c11: an empty folder stayed on each worker

**Found by** a tester of the clients and connectors, as a lead that a developer followed.

**How it showed.** After a run on Ray with a bucket as its home, each node had a `graphquilt-UID-…` in its temporary folder, although nothing of ours is to be left. So had Dask's workers.

**Cause.** Opening a bucket home makes the folder for an embedded run's log and scratch. A worker's store and tasks open the home too, and never use that folder.

**Fix.** They open it as guests, which makes none.

**Test.** `test_a_run_leaves_nothing_in_a_workers_temporary_folder`.

**Cost.** None. A folder that an earlier version left is not removed, since a driver on that machine may be using it.
