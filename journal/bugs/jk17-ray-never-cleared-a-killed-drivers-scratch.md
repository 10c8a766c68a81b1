# jk17: Ray never cleared a killed driver's scratch

**Who found it.** An outside test of the connectors.

**How it showed.** No process was left that could.

**Cause.** Only a plugin of Dask's kept the hour.

**Fix.** The process that outlives each store waits out the hour, unless another store takes the folder.

**Cost.** One sleeping process on each such node, for an hour.

**Test.** `test_the_last_process_of_a_killed_worker_waits_out_the_hour_and_clears_up`.
