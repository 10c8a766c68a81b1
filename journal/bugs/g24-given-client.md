# g24: `embed(scheduler=client)` never reached a scheduler that had been away

**Who found it.** The outside review of 3bd8dba.

**How it showed.** After 30 s without it, the run stalled with "KeyError: 'id'".

**Cause.** Dask closes such a client for good, and we went on using it.

**Fix.** Once the given client has failed, we make our own from its address and its security.

**Test.** `test_a_driver_outlasts_the_client_that_it_was_given`.

**Cost.** None.
