# yb1: a run kept its number from a history that a restore had dropped

**Who found it.** An outside test of the operator's tools, at a16345f2.

**How it showed.** A run was taking its snapshot during `cluster restore FILE --accept-loss`. It became current despite a later `rollback`, and the next sound night was held.

**Cause.** The restore put the counter of submissions back. The run was queued with its old number, which was now in the future.

**Fix.** A run is queued only by a catalog that remembers giving it its number. Otherwise the command exits 1.

**Cost.** That command must be repeated.

**Test.** `test_no_run_is_queued_with_a_number_that_the_catalog_has_forgotten`.
