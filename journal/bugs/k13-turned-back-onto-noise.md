# k13: the space was turned back onto the random vectors of nodes that had no edges

**Found by** a tester of the core.

**How it showed.** 30,000 listed accounts got their first edges beside 1,000 old ones. The old ones' cosine with last night was .81, where a rotation gave back .996. With fewer old ones the night was held.

**Cause.** [The last rotation](m1-the-space-turned.md) was fitted to every node that last night had, though one without edges had only a random vector.

**Fix.** It is fitted to those that had edges.

**Test.** `test_the_first_edges_of_many_listed_nodes_do_not_turn_the_others`.

**Cost.** `CODE_VERSION` is raised.
