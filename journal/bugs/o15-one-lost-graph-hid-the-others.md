# o15: one lost graph made `graphs` fail for all

**Found by** a tester of the operator's tools.

**How it showed.** A catalog was restored that listed a graph which had since been removed. `graphs` exited 1, and named only a blob.

**Cause.** The lost list of files raised an error that the listing did not expect.

**Fix.** Such a graph is listed as lost.

**Test.** `test_a_graph_that_is_lost_is_named_among_the_others`.

**Cost.** None.

**Found later,** by a tester who tried to break the fix. A graph whose stores were only down was called lost too. Its line now says that they did not answer: `test_a_graph_whose_stores_are_down_is_not_called_lost`.
