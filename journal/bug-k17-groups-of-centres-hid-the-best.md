# K17: groups of centres hid the best targets of a huge catalogue

**Who found it.** Our own imitation of 400 M products, in [one search index](one-search-index.md).

**How it showed.** We repeated it with turned copies of a sparse graph of 1 M products, for 24 recommendations and 24 searches for similar nodes. Several lists ended with under half of the best 50, and one with a tenth.

**Cause.** Beyond 150,000 cells, a query met only the centres in its nearest groups of twelve. On a sparse graph a group's centre says little. The rule for going on cannot notice, since the cells that it then scans have nothing good either.

**Fix.** The groups are gone, and a query meets every centre. The same queries then found about .9 of the best 50. One of the 48 still found only a third, and did so up to 8,192 cells, so this is not a whole cure.

Scanning more cells with the groups took 8,192 of them to do as well. A table chooses its cells in another way, which is unchanged, and reports its overlap.

**Cost.** A type of over 19 M nodes pays about 6 ns a cell for each round of a single query, which by arithmetic is 19 ms at 400 M.

**Test.** `test_the_most_promising_cells_are_found_however_many_there_are`.
