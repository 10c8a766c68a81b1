# qe3: a table wipes a killed night's scratch (open)

**Who found it.** An outside test of the connectors.

**How it showed.** A night's driver on Dask was killed, and a table was made on that Dask. 72 files of scratch became none, and the retry repeated 15 finished tasks. Its result was not affected.

**Cause.** A worker has one folder for each home, and any command that ends its turn removes it whole. Ray's code reads alike, and was not tried.

**Why it is open.** It was found late, and no fix was built. Simply to keep the folder while a run is unfinished would leave the graph's edges on the workers with nobody due to remove them. Left to try: have such a command leave the workers as a killed driver does, so that they clear up after an hour.

**Test.** `test_a_table_that_ends_leaves_a_killed_nights_scratch_on_its_worker`, which is expected to fail.
