# Sound graphs with many nodes without edges were refused

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A market of 50,000 edges with 40,000 unsold products was refused in 3 of 4 runs, and an unchanged star beside such nodes by an incremental run.
A market of 2,000 edges was refused on most continued nights.

**Cause.** The probes of the failing partition came from 19 nodes of one tight group, with a cosine of .76 to their neighbours and .74 to each other's. All of the tiny market is such a group.
In a star, chance and a perfect fit both have a cosine of 1, so the error was one rounding over another. And nodes without edges made a star's centre seem less common than it is.

**Fix.** A probe with a cosine of .5 has not missed, in either gate. That was .9, and only in the second. The standard error now counts distinct nodes and not probes. The anchors' error has a denominator of at least .05,
and only nodes with edges decide what is common. A shuffle within a tight partition is now left to [the witnesses](m7-published-untested.md).

**Test.** `test_a_catalogue_of_unsold_products_does_not_get_a_market_refused`, `test_nodes_without_edges_do_not_get_a_star_refused` and `test_a_tiny_market_whose_vectors_are_all_alike_is_not_refused`.

**Cost.** The probes are more lenient where vectors lie close together.

An incremental run was also refused if the graph's only landmark was new, since chance was then measured on no vectors. `test_a_graph_whose_only_landmark_is_new_is_not_refused`.
