# With one open port, a resumed run had no workers

**Who found it.** The outside review of 3bd8dba.

**How it showed.** On Dask with `ports = P`, the command was killed and repeated. Every worker said "Address already in use" for good.

**Cause.** Closing a store killed its first process. Its forks held the listener a moment longer, and the next store was [never tried again](g9-first-failure-is-final.md).

**Fix.** Closing a store shuts its listener down, which frees the port whoever still has the descriptor.

**Test.** `test_a_store_that_closes_frees_its_port_though_its_forks_linger`.

**Cost.** None.
