# The space turned a little every night, and each group wandered in it

**Who found it.** The outside review of 3bd8dba.

**How it showed.** After 20 nights of the same Gowalla, a node's cosine with its first vector was .25, where one rigid rotation gave back .78. In a drifting market,
a classifier of known rings fell from an average precision of .81 to .17 in a week. No night was held, since each drifted by only .02.

**Cause.** Only `train` rotates onto the frame. The stitch then moves every node freely, and what it publishes is tomorrow's frame. Its net turn was the same every night.
The rest of the classifier's loss is local: the loss depends only on cosines, so each group can wander without changing any that matter, and rings wandered more than other nodes.

**Fix.** `turn_back` fits one rotation from a sample of up to 65,536 returning nodes onto last night's vectors. It is applied to every node that has edges.
Before that, the last round of the stitch takes back the movement that the quiet nodes around each unchanged node have in common: see `method/steadying.py`.

| After 20 nights: the cosine with night 0, and after the best rotation | Before | Turned back | And steadied |
|---|---|---|---|
| Gowalla, unchanged, 16 partitions | .254, .780 | .766, .774 | .919, .920 (every fourth night incremental) |
| A drifting market of 300,000 edges | .432, .712 | .698, .711 | .801, .803 (after 14 nights) |
| A drifting market of 8 M edges, every fourth night incremental | | | .785, .785 |

| The classifier's average precision on nights 0, 7 and 14 | Before | Turned back | And steadied |
|---|---|---|---|
| 300,000 edges | .81, .17, .14 | .83, .54, .46 | .83, .84, .82 |
| 8 M edges | | | .88, .78, .64 |

So a classifier still decays, but over weeks. Each figure is of one seed. These two tables are of the first fix, c002b95 and 9068444.

**What failed.** Averaging with last night alone only halves the wandering (.71 after a week). Moving changed nodes back too hid accounts that were taken over
(`takeover.py` fell from .47 to .33; it is now .49). Calling a node quiet at a cosine of 0.8, and not 0.9, kept the classifier better at 8 M edges (.86, .76), but a full night
then mended a spoiled partition less well. Where every node's edges change every night, no node is quiet, and only the rotation acts.

**Tests.** `test_a_chain_of_nights_stays_in_the_space_of_the_first`, in `tests/pipeline/test_nights.py`, and `test_rings_stay_where_last_weeks_classifier_learnt_them`, in `tests/pipeline/test_drift.py`.

**The second fix**, 2ef3b8a, steadies twice, lets untouched nodes sit out the first round, and counts a node whose weights alone are new as quiet. Its test is
`test_rings_stay_where_they_were_learnt_though_every_weight_changes_each_night`. These are of ba28d0f, with one seed, and every fourth night incremental. No night was held, and no partition retrained.

| Graph | After 20 nights: the cosine with night 0, and after the best rotation | Average precision on nights 0, 7, 14 and 20 |
|---|---|---|
| Gowalla, unchanged, 16 partitions | .963, .964 | |
| Yelp, with the churn of `benchmarks/nights.py`, 16 partitions | .714, .719 | |
| A drifting market of 300,000 edges | .793, .794 | .96, .96, .97, .96 |
| ... with every weight moved by up to 1% each night, and 14 full nights | .771, .774 | .96, .93, .88 |
| A drifting market of 8 M edges | .815, .815 | .90, .89, .83, .81 |

The classifier here is boosted trees, fitted on half of night 0's shoppers and scored on the other half, so its figures are not comparable with those above.
Three homes of 3bd8dba (a market, Gowalla and yelp) were continued by 7febe56 without a hold, and drifted by at most .023.

**Cost.** One small task more on a continued night, and last night's vectors stay in scratch until the stitch ends.

| | 3bd8dba | ba28d0f |
|---|---|---|
| Gowalla's Recall@20 in 64 partitions; with one landmark in 200 | .191; .185 | .191; .185 |
| Community and link: yelp; blogcatalog | .477, .223; .312, .146 | .475, .223; .309, .146 |
| `forecast.py`: Online Retail; Beauty | .118; .143 | .119; .141 |
| ... its recall of new items on Online Retail | .103 | .088 |
| `takeover.py` on Gowalla, the next night | .47 | .49 |

Blogcatalog's difference is noise: over ten seeds the means are .3090 and .3095.

**The new items' loss** was found by measuring again: .099 to .102 over six seeds at 3bd8dba, and .083 to .091 after the second fix. Steadying moved every unchanged node back, but left a
changed one where it was trained, among vectors that were no longer there. A new item is a changed node on most nights. The loss came with 2ef3b8a, probably because it put steadying before the rotation, so that changed nodes missed that too.
Now they go back with the quiet nodes four hops away. Nearer ones will not do, since an account that is taken over drags those after it.

| What is done with a changed node | New items, with seed 1 and seed 2 | `takeover.py` |
|---|---|---|
| Nothing | .083, .091 | .487 |
| Nothing, and no steadying or sitting out for any node | .098 | |
| It is turned by the rotation that best fits the others' way back | .093 | .452 |
| It goes back like the others | .100 | .230 |
| ... with the quiet nodes two hops away | .103, .101 | .410 |
| **... four hops away** | .098, .098 | .469 |

Seed 0 gives .098 too, and gave .088. So the takeover's score is back at the .47 of 3bd8dba, and the new items are still about .003 short of theirs. Online Retail's whole recall is .117 with both seeds, where it was .116 and .117, and Beauty's is still .141.
Fresh runs are not affected. Steadying takes eight passes over a partition's arcs, and took four. The tests are in `tests/method/test_steadying.py`. The tables of 20 nights above were not measured again.

A tester of that change, 80bc068, measured more. On planted communities, the takeover's score is lower than before it, but above that of 0.3.0:

| `takeover.py`, the next night | 0.3.0 | de5b858, before it | 930dc39, after it |
|---|---|---|---|
| 6,000 shoppers | .130 | .239 | .165 |
| 30,000 shoppers | .346 | .432 | .376 |

| At 930dc39, after 20 nights of which every fourth is incremental | The cosine with night 0 | After the best rotation |
|---|---|---|
| Gowalla, unchanged | .9633 | .9636 |
| A drifting market of 150,000 edges | .7889 | .7913 |

**Open.** Vectors still wander slowly, and `test_rings_do_not_wander_while_the_input_stays_the_same` is expected to fail: after a week a ring member's cosine is .985.
We tried more weight on a quiet node's old vector, in a market of 400,000 edges over 14 nights:

| `MEMORY_OF_A_QUIET_NODE` | Unchanged: cosine with night 0, and recall | Drifting |
|---|---|---|
| 1 | .966, .370 | .830, .362 |
| 4 | .988, .370 | .859, .364 |
| 16 | .999, .366 | .876, .362 |

So it can be all but stopped while the input stands still, but not on drifting input, where a node whose edges change must be free to move. With 4, drifting yelp went only from .714 to .722,
and a full night no longer mended a spoiled partition well enough: `test_a_full_night_mends_a_spoiled_partition` failed. We kept 1.
