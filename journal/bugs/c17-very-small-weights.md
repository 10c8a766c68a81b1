# c17: `fold_in` and `nearest` failed on very small or large numbers

**Found by** a tester of the clients and connectors.

**How it showed.** Weights of `exp(-400)` gave an infinite vector. A query that was scaled by 1e-20 found arbitrary nodes.

**Cause.** The numbers were squared as they came.

**Fix.** They are first scaled by a power of two.

**Test.** `test_only_the_ratios_of_a_new_nodes_weights_count`, `test_only_the_direction_of_a_query_counts`.

**Cost.** None.
