# c4: the index missed answers that were scattered

**Found by** a tester of the clients and connectors.

**How it showed.** Among 1.9 M products, with 30% of the orders going outside the shopper's community, `recommend` found 91% of the exact top 20. We promise 96%. Among 7.7 M it found 82%.

**Cause.** A search read 48,000 nodes or 128 cells, whatever the type's size. But a node with mixed edges is far from its cell's centre, and such answers lie all over the index: each doubling of what was read found about 3.5% more.

**Fix.** A search reads at least a sixteenth of the type, and doubles that while the later half has any of its best 150 nodes. Past a fifth of the type it joins one exact pass, which the queries of a call share. Old runs gain too, since the index is unchanged.

Doubling alone was not enough. It gave .986 among 1.9 M, but .944 among 7.7 M, where the first cells were too small a share to show the strays. Watching only the best 20 gave .956 among 1.9 M.

**Test.** `test_a_search_goes_on_where_the_cells_tell_little`, `test_the_neighbours_of_a_best_seller_are_found_in_every_aisle`, `test_a_search_reads_a_share_of_a_type_however_large_that_is`.
`test_a_search_reads_only_a_few_cells_and_only_once` keeps its limits, but asks about an ordinary product: the best seller that it used has true neighbours far down the cells.

**Cost.** A search now takes time in proportion to the type. These are 100 random sources for `recommend`, after `preload`, on a busy machine. The times are CPU ms for each query.

| Targets | Found before | Now | Alone, before | Now | In one call, before | Now | ... with `exact` |
|---|---|---|---|---|---|---|---|
| 0.38 M, `synth` | 1.0 | 1.0 | 5 | 10 | 4 | 7 | 3 |
| 1.9 M, no orders outside | .972 | .988 | 11 | 59 | 12 | 41 | 21 |
| 1.9 M, 30% outside | .924 | .992 | 11 | 157 | 11 | 49 | 12 |
| 1.9 M, small communities, 50% outside | .817 | 1.0 | 11 | 154 | 11 | 60 | 17 |
| 7.7 M, 30% outside | .816 | .972 | 12 | 411 | 13 | 164 | 45 |

Nothing larger was measured, and the rule is no proof. From 64 M nodes on, a sixteenth no longer fits the reader's cache, so each query reads it from storage unless the type is preloaded.
A service that needs milliseconds among hundreds of millions should export to a vector database.
