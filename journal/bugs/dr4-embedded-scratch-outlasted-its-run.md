# An embedded run's scratch outlasted it (dr4)

**Found by** an outside test of the driver.

**How it showed.** A night in a folder was stopped, and resumed on Dask. Its parsed ids and edges stayed in the home after retention had removed it.

**The cause.** A driver on Dask swept scratch only on the workers.

**The fix.** It sweeps a folder home too. With a bucket, that scratch lies in the first machine's temporary folder, which [its next command sweeps](us4-a-table-left-its-run-in-the-temporary-folder.md).

**The test** is `test_a_driver_on_dask_sweeps_the_scratch_that_an_embedded_run_left_in_the_home`.
