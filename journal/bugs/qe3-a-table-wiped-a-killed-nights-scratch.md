# qe3: a table wipes a killed night's scratch (open)

**Who found it.** An outside test of the connectors.

**How it showed.** A night's driver on Dask was killed, and a table was made on that Dask. 72 files of scratch became none, and the retry repeated 15 finished tasks. Its result was not affected.

**Cause.** A worker has one folder for each home, and any command that ends its turn removes it whole. Ray's code reads alike, and was not tried.

**Why it is open.** A fix of six lines was built for Dask: while a run can be resumed, a table leaves the workers as a killed driver does. In the original case 100 of 100 files stayed, and no task ran again. It was not kept, for three reasons that its code shows. Each table starts the scheduler's hour anew, so hourly tables would keep a dead night's edges on the workers without end. With the caller's own `Client`, that hour does not begin until the client closes. And Ray has no such timer. It needs a deadline that belongs to the scratch, and outlasts the next command.

Two other ways were weighed. Simply to keep the folder would leave nobody due to remove it. To give tables a plugin and a folder of their own would leave the dead night's store on its port, which may be the only one that is open.

**Test.** `test_a_table_that_ends_leaves_a_killed_nights_scratch_on_its_worker`, which is expected to fail.
