# K17: a table missed many of the best targets

**Found by** our own imitation of a huge sparse catalogue, in [a table for everyone](../a-table-for-everyone.md).

**How it showed.** The overlap was .83 there, and is .64 among 40,000 random vectors. The report said so, and the table was marked complete.

**Cause.** Every source scanned about 30 cells from its file's shortlist, however little those told.

**Fix.** One more step tries every effort on the sample before any list is written: the shared search, then 4, 16, 64... times the cells among all the centres, and at last every target.
The table takes the least effort that gives the sample .98. The last always does. A share with that mean has a standard error of at most .0045 in 1,000, so all the sources have .96.
The wider efforts are judged by the ranks of the cells that hold the exact lists, and so read nothing. Sources without edges are no longer sampled, since many of those would hide the others' misses.
Ties with the last of an exact list no longer make up for better targets that were missed.

We did not let each file decide, since 8,192 files would need a sample of hundreds of thousands. So the promise is of the average, and a few unusual sources can still miss much ([ks17](ks17-one-list-can-miss-much.md)).

**Cost.** A file with a sampled source chooses its cells twice. A table that needs more effort pays for it, at worst 0.5 ns for each pair of source and target, which by arithmetic is 0.2 CPU s a source among 400 M.
That size was not run. On a sparse graph of 1 M products, 200,000 lists of 20 took 17 s on two cores, with an overlap of .995.

**Tests.** `test_a_table_looks_at_every_target_if_the_cells_tell_nothing`, and `tests/table/test_wide_searches.py`.
