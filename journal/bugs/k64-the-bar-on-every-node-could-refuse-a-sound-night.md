# K64: the bar on every node could refuse a sound huge night

**Who found it.** A reading of the project's own records.

**How it showed.** It has not shown in a run. One node with two unlike neighbours, built by hand, fails it.

**Cause.** Training cannot fail the bar in the last attempt, whose steps are a thirty-second of the usual ones. But smoothing is the same in every attempt, and it was judged against another mean of the neighbours than the one towards which it moves a node.

**Fix.** Smoothing is judged against its own mean. A sound node then fails only if it lies over 120 degrees from that. The other half of K64, about machines that were called slow, is not mended here.

**Cost.** None.

**Test.** `test_a_node_that_smoothing_draws_to_its_reliable_neighbour_is_not_wrecked`.
