# qe3: a table wipes a killed night's scratch

**Who found it.** An outside test of the connectors.

**How it showed.** A night's driver on Dask was killed, and a table was made on that Dask. 72 files of scratch became none, and the retry repeated 15 finished tasks. Its result was not affected.

**Cause.** A worker has one folder for each home, and any command that ends its turn removes it whole. Ray's code reads alike, and was not tried.

**What failed.** A fix of six lines was built for Dask: while a run can be resumed, a table leaves the workers as a killed driver does. In the original case 100 of 100 files stayed, and no task ran again. It was not kept, for three reasons that its code shows. Each table starts the scheduler's hour anew, so hourly tables would keep a dead night's edges on the workers without end. With the caller's own `Client`, that hour does not begin until the client closes. And Ray has no such timer. It needs a deadline that belongs to the scratch, and outlasts the next command.

Two other ways were weighed. Simply to keep the folder would leave nobody due to remove it. To give tables a plugin and a folder of their own would leave the dead night's store on its port, which may be the only one that is open.

**Fix.** A table's invitation names the runs that are unfinished. A worker that clears its folder leaves their scratch, for an hour from when that was last written, so no later table prolongs it. A timer in the worker then clears it.
On Ray that timer ends with our actor, so the next command after the hour does it. That is as after any killed driver there, and was not tried on Ray. Such a worker stays on the run's list of keepers, so `cancel` still names it.

**Tests.** `test_a_table_on_dask_leaves_a_killed_night_its_finished_tasks`, and `test_a_table_leaves_only_a_killed_nights_scratch_and_only_for_the_rest_of_its_hour`.
