# s12: a second cluster took a replaced store

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A staging cluster that listed the same stores stamped the empty disk first, and the published run stayed at one copy.

**The cause.** An empty store went to the first catalog that wrote to it.

**The fix.** Before its first write, a cluster's store asks its own catalog for the identity to stamp. `adopt` works as before.

**The test.** `test_another_catalog_cannot_take_a_replaced_store`, `test_an_empty_store_goes_to_its_own_clusters_catalog_whoever_writes_first`.

**The cost.** An empty store that cannot reach the catalog takes no writes until it has.
