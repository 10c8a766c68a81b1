# o15: one lost graph made `graphs` fail for all

**Found by** a tester of the operator's tools.

**How it showed.** A catalog was restored that listed a graph which had since been removed. `graphs` exited 1, and named only a blob.

**Cause.** The lost list of files raised an error that the listing did not expect.

**Fix.** Such a graph is listed as lost.

**Test.** `test_a_graph_that_is_lost_is_named_among_the_others`.

**Cost.** None.
