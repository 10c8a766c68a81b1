# K17: groups of centres hid the best targets of a huge catalogue

**Who found it.** Our own imitation of 400 M products, in [one search index](../one-search-index.md).

**How it showed.** We repeated it with turned copies of a sparse graph of 1 M products, for 24 recommendations and 24 searches for similar nodes. Several lists ended with under half of the best 50, and one with a tenth.

**Cause.** Beyond 150,000 cells, a query met only the centres in its nearest groups of twelve. On a sparse graph a group's centre says little. The rule for going on cannot notice, since the cells that it then scans have nothing good either.

**Fix.** The groups are gone, and a query meets every centre. The same queries then found about .9 of the best 50. One of the 48 still found only a third, and did so up to 8,192 cells, so this is not a whole cure.

Scanning more cells with the groups took 8,192 of them to do as well. A table chooses its cells in another way, and has [its own fix](k17-a-table-missed-the-best.md).

**Cost.** A type of over 19 M nodes pays about 6 ns a cell for each round of a single query, which by arithmetic is 19 ms at 400 M.

**Test.** `test_the_most_promising_cells_are_found_however_many_there_are`.

## Looking further

Among 3.1 M centres, thousands are near a query by chance. The cell of a product that blends two communities falls behind them all, and the first 128 cells show no sign of it.
For 100 recommendations and 100 searches for similar nodes, we ranked every cell and found the exact answers, and then replayed rules for stopping on those ranks.

| Rule | Overlap: recommend, similar | Worst | Cells, in the median |
|---|---|---|---|
| Begin with 128 cells | .909, .897 | .54 | 128 |
| ... with no limit of 16 M nodes | .909, .897 | .54 | 128 |
| ... and never more than one stray of 150 | .920, .912 | .54 | 128 |
| ... or until the last cell promises .3 less than the 50th scores | .917, .906 | .54 | 128 |
| Begin with 8,192 | .964, .960 | .58 | 8,192 |
| Begin with 32,768 | .980, .977 | .58 | 32,768 |
| **Begin with 24,415, and allow only one stray there** | .985, .987 | .86 | 97,660 |

So a search now begins with at least one cell in 128, which is the share that a type of 2 M nodes always had. The limit of 16 M nodes is gone too, since it ended a search that knew that it had not done.
No rule that reads only some cells can promise every list: one query had one of their best 50 in the least promising half. That is what `exact` is for.

**Cost.** Beyond 2 M nodes, a search takes time in proportion to its type. At 400 M it scans at least 3.1 M nodes, where it scanned 16,000, and 4 of these 200 queries scanned them all.

**Test.** `test_a_search_of_a_vast_type_looks_beyond_the_many_cells_that_are_near_by_chance`.
