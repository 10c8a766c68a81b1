# An incremental run gave random vectors to nodes with only new neighbours

**Who found it.** The outside review of 3bd8dba.

**How it showed.** 390 of 400 new shoppers had a cosine near 0 with the one new product that they had viewed.

**Cause.** A partition sees the nodes of other partitions as they were last night, and a new one has no vector. The same befell the neighbours of a node that
was listed without edges last night, or whose edges were mostly replaced: it has a vector, which means nothing.

**Fix.** Such nodes are *displaced*, and one with only displaced neighbours may be *adrift*. After training, one task puts each at the mean of its placed neighbours,
breadth first, so chains of any length are reached. A group that one partition trained whole keeps its vectors, and an island grows from its best-connected node.
A node that has old neighbours too is drawn towards the displaced ones in other partitions, by their share of its pull. On gowalla, new users with one old
and one new item had a cosine of .05 with the new one, and now have .68, against .78 on a full night.
Asking for a full night whenever one node is adrift would have been simpler, but a large graph always has one.

**Test.** `test_a_node_whose_neighbours_are_all_new_is_placed_among_them`, `test_a_new_neighbour_in_another_partition_counts_beside_an_old_one` and `test_too_many_nodes_adrift_make_the_night_a_full_one`.

**Cost.** Three small steps in an incremental run. If the nodes that may be adrift have over 2 M arcs, the run is a full night.

**A whole market of nodes that had been listed** did not make the night a full one, as one of new nodes does. It was only moored, and the next full night moved it so far that it was held.
Such nodes now count as new for that limit. `test_a_new_market_of_nodes_that_were_only_listed_makes_the_night_a_full_one`.

**A new region with under 2% of the edges was flattened.** Mooring copies vectors outwards, so ten new communities, or a tree of 1,500 nodes, were published with a cosine of .99 between any two of their nodes.
The next full night spread the tree out, and was held for that. `review_adrift` now makes the night a full one if a group that the cut divides has over 64 nodes with several edges and no placed neighbour.
That costs two small steps, and more full nights. `test_a_new_region_with_a_small_share_of_the_edges_is_not_flattened`.
