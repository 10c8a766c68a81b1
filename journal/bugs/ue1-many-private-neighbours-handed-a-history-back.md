# ue1: many private neighbours handed an erased history back

**Found by** a test of the fix of [ni2](ni2-an-address-handed-an-erased-history-back.md).

**How it showed.** 60 people lost every purchase, and kept 40 sessions each. All 60 were still recommended their old department. With three cards that were billed to an address, 19 were. Chance is 3.

**Cause.** Only a leaf counted as an echo, and the search gave up beyond 32 nodes, or four that were no leaves.

**Fix.** `method/echoes.py` finds the components of a partition, once with and once without the nodes that may have lost edges. One that hangs on a single such node is an echo, whatever its size,
unless it is so dense that it has a place of its own. Each holder now says how many arcs a node has, so a neighbour in another partition is known to be private even if its edge is repeated.
A component is also taken to be cut off if it still lies near the rest of the graph, since 12 purchases beside 40 sessions need be neither half of the edges nor a relation.

Private nodes that are tied to each other, and that the cut has put in another partition than their owner, are not recognised. We did not try that.

**Tests.** `test_private_neighbours_do_not_hand_the_old_vector_back`, `test_private_neighbours_do_not_outweigh_the_one_purchase_that_is_left`,
`test_one_who_is_cut_off_forgets_though_most_of_their_edges_and_every_relation_are_left`.

**Cost.** Several passes over a partition's arcs in each round of a continued run. They were not timed.
