# The space turned a little every night, and each group wandered in it

**How it showed.** After 20 nights of the same Gowalla, a node's cosine with its first vector was .25, where one rigid rotation gave back .78. In a drifting market,
a classifier of known rings fell from an average precision of .81 to .17 in a week. No night was held, since each drifted by only .02.

**Cause.** Only `train` rotates onto the frame. The stitch then moves every node freely, and what it publishes is tomorrow's frame. Its net turn was the same every night.
The rest of the classifier's loss is local: the loss depends only on cosines, so each group can wander without changing any that matter, and rings wandered more than other nodes.

**Fix.** `turn_back` fits one rotation from a sample of up to 65,536 returning nodes onto last night's vectors. `steady` applies it in each partition, except to nodes without edges,
and then takes back the movement that the quiet nodes around each unchanged node have in common: see `method/steadying.py`.

| After 20 nights: the cosine with night 0, and after the best rotation | Before | Turned back | And steadied |
|---|---|---|---|
| Gowalla, unchanged, 16 partitions | .254, .780 | .766, .774 | .919, .920 (every fourth night incremental) |
| A drifting market of 300,000 edges | .432, .712 | .698, .711 | .801, .803 (after 14 nights) |
| A drifting market of 8 M edges, every fourth night incremental | | | .785, .785 |

| The classifier's average precision on nights 0, 7 and 14 | Before | Turned back | And steadied |
|---|---|---|---|
| 300,000 edges | .81, .17, .14 | .83, .54, .46 | .83, .84, .82 |
| 8 M edges | | | .88, .78, .64 |

So a classifier still decays, but over weeks. Each figure is of one seed.

**What failed.** Averaging with last night alone only halves the wandering (.71 after a week). Moving changed nodes back too hid accounts that were taken over
(`takeover.py` fell from .47 to .33; it is now .49). Calling a node quiet at a cosine of 0.8, and not 0.9, kept the classifier better at 8 M edges (.86, .76), but a full night
then mended a spoiled partition less well. Where every node's edges or weights change every night, no node is quiet, and only the rotation acts.

**Tests.** `test_a_chain_of_nights_stays_in_the_space_of_the_first`, in `tests/pipeline/test_nights.py`, and `test_rings_stay_where_last_weeks_classifier_learnt_them`, in `tests/pipeline/test_drift.py`.

**Cost.** Two more steps on a continued night. One is a single small task. The other reads and writes each partition's vectors once, with no exchange, and last night's vectors stay in scratch until then.
Quality, before and after: Gowalla's Recall@20 .191 and .191 when fresh, and .196 after 20 nights; `forecast.py` .118 and .120 on Online Retail, .143 and .143 on Beauty.
Its recall of new items on Online Retail went from .103 to .097.

**Open.** `test_rings_stay_where_they_were_learnt_though_every_weight_changes_each_night` is expected to fail. After five nights in which every weight moves by up to 1%, a ring member's cosine with its first vector is .82. With constant weights it is .98. The slower decay at 8 M edges is too large a scene for a test.
