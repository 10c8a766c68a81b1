# ni9: a refresh left a listed node at its random start

**Found by** an outside test of the pipeline over many nights.

**How it showed.** 40 listed sellers got their first edges, to products that had few others. After a refresh, 23 had a cosine under .3 with their own buyers.

**Cause.** Each stayed in the partition that it had got without edges, where it had no neighbour to start from. As the centre of what looked like a small component, it then never moved.

**Fix.** That of [ni10](ni10-a-product-of-guests-had-a-false-bias.md): a centre that has changed moves in every round but the second.
The arcs of such nodes also count as new, so if they are a quarter of all, the run becomes a full night with a new cut.

**Test.** `test_a_refresh_puts_a_listed_node_where_its_first_edges_lead` and `test_a_market_that_was_only_listed_is_as_new_as_any`.

**Cost.** None of its own.
