# x3: a local user ran code as a node

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A user who had made `/tmp/dask-scratch-space` swapped the scheduler's folder in it, and the scheduler imported their module.

**Cause.** Dask puts its work folder first on `sys.path`, and we left it the default place.

**Fix.** The scheduler and the worker get a private folder in the node's data folder, or in the temporary folder if that disk cannot be written. The counter of `cluster up`'s ports, whose lock another user could hold, moved into a private folder too.

**Test.** `test_other_users_can_neither_read_a_nodes_data_nor_prepare_what_dask_imports`.

**Cost.** None.
