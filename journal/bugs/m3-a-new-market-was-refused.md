# A new market was refused on every night

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A market of 1 M edges gained a second one with a tenth as many. The partitions that it filled had an alignment error of about 1 after every attempt.
Only `--fresh` published it.

**Cause.** A new landmark was placed in one hop from the old ones. If all its links were new, its frame vector was noise, and the gate asked anchors to land on that.

**Fix.** On a continued night the newcomers are diffused four times, in the step `settle`, while the other landmarks stand still. A changed landmark counts as a newcomer if
its old vector has a cosine under .25 with the mean of its links. That covers a market whose products were listed, and so had random vectors, before they were sold.

**Test.** `test_a_new_market_joins_the_space_of_the_old_one`, in `tests/pipeline/test_nights.py`.

**Cost.** Four more small steps on a continued night, which is one fewer than a fresh night has for its frame.

**A market that is larger than the old one** was still not joined. New nodes counted as changed ones, so the run took the graph for an unrelated one, started afresh, and was held
for a drift of 1 on every night. It is now the same graph if most of last night's nodes are there, with most of their edges. When 1.8, 9 and 92 times as many edges of Gowalla joined a market,
its old nodes kept a cosine of .96, .84 and .75. At 1.8 the newcomer's Recall@100 was .110, against .113 afresh. `test_a_new_market_may_be_larger_than_the_old_one`.

If its nodes had been listed before, it was held even then, because their leaving their random vectors counted as drift. Only nodes with edges on both nights now count.
`test_the_first_edges_of_nodes_that_were_only_listed_are_no_drift`.
