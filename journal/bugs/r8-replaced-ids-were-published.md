# A night in which every product id was wrong became current

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The edges had another key in place of each product id. The run exited 0, and 20 of 20 recommendations were ids that did not exist.

**Cause.** Every check compared counts, which were unchanged, and a type with fewer than ten returning nodes had no drift.

**Fix.** The census counts, by relation and type, how many of the last run's nodes still have edges (`pipeline/survivors.py`). A node weighs its
edges, up to five. A night is held if that share is below 0.8 of what four nights of the usual turnover would leave. The usual share is the better of
the last two nights', or 0.95 until there is one. We first counted by type alone, which missed a wreck of `bought` because the products kept their
edges of `sold_by`.

**Test.** `tests/pipeline/test_wrecked_nights.py`, the wrecks in which targets have another id, and
`test_the_nodes_that_are_lost_are_judged_by_how_many_usually_are`.

**Cost.** One more pass over last night's degrees in each shard, which we did not time. The census has `survivors`, and the manifest's outline has
`relations`. After a run of 0.3, each shard reads the whole manifest once. Only the 32 largest relations are counted. A wreck of under about a quarter
of a relation's nodes passes, or a third on the second night. [The sound nights](../holds-on-sound-nights.md) show what it holds that it should not.

**Found later.** Running the same edges twice made the usual share 1, so the next sound night of a short window was held. Such a night no longer counts
(`test_running_the_same_edges_twice_says_nothing_of_how_many_nodes_usually_go`).

A promoted night of wrong ids, and the return from it, made the usual share 0, so the next such wreck passed. A night that undoes the last no longer counts either
(`test_a_night_of_wrong_ids_and_the_return_from_it_do_not_excuse_another`).

A sound night was held when other shoppers than last night's had all the searches. So the census also counts the nodes that join a relation and had several other edges,
and the night passes if those fill the gap (`test_other_shoppers_may_search_tonight_if_they_are_known`). Wrong ids that all belong to other busy nodes are thus left to the checks of drift.

**Small wrecks.** A night in which a fifth of the products had another id still passed. A tighter limit cannot mend that: a sound week's window loses up to 37% of its shoppers after two missed nights.
But a node that leaves takes its edges with it, whereas one that gets a wrong id leaves them to that id. So each shard now keeps a sample of *imprints*, the hashes of a node's neighbours in one relation
(`pipeline/imprints.py`). A night is held if over 2% of those that are found again have passed to another node, beyond chance and beyond twice what is usual. That needs no earlier night to go by.
`test_a_night_in_which_only_some_ids_are_wrong_is_held` and `test_searches_that_are_given_to_other_known_shoppers_are_held` show it, and [the sound nights](../holds-on-sound-nights.md) have the counts.
With the checksum of the rows, it took 2% of the processor time of a run of 5 M edges. It costs eight bytes of scratch for each key and relation of a split, a third section in `signatures`, and two more blobs for each shard. A planned change of over 2% of the ids needs one `promote`.

**Open.** `test_a_wreck_that_is_like_an_ordinary_change_is_held` is expected to fail. If 1% of the products have another id, the edges are those of a night on which a shop merged or relisted as many.
If one row in twenty has a wrong target, no imprint passes on, and fewer edges change than on one sound night of a week's window. Nodes with one edge have no imprint that is their own.

The checks of drift do not see a small relation whose nodes are held in place by a larger one. So counting those that join at first let through two wrecks that were held without it: purchases whose ids are all shifted onto other known items,
and purchases with row numbers for ids. The excuse now holds only for a relation's more numerous end, and only if most of tonight's nodes there are known (`test_wrong_ids_that_belong_to_other_nodes_are_held`).
Wrong ids of known nodes at that end have the very counts of the sound night. The imprints tell them apart, if a node has two edges. Nor is there any excuse once the nodes have stayed on two nights in a row
(`test_other_known_shoppers_may_take_over_a_relation_unless_its_own_usually_stay`), so a campaign that then turns to other shoppers needs one `promote`.
