# Reserved pairs: a score that needs no memory

**Problem.** A run handed on a record of pairs, so that the next would not be scored on what had been trained. Three wrong answers came of that, each with an expected failure:
a pair that left and returned was scored as new ([k12](bugs/k12-old-pairs-were-scored-as-the-newest.md)), an erased pair's hash stayed ([k15](bugs/k15-erased-pairs-stayed-in-the-record.md)),
and one lost blob ended the scores ([l10](bugs/l10-one-lost-blob-ended-the-scores.md)). The first two cannot both be mended by any record: whatever recognises a returning pair also answers a guess.

**The design.** A pair whose hash is under a threshold is never trained on, and only such pairs score a continued night. A run hands on the threshold alone.

## A node with only reserved edges

The old design trained on those edges, and listed them as exceptions. Now such a node gets no arcs, and one task afterwards puts it at the mean of its neighbours.
Its signature is written as that of no edges, so the next night starts it anew, and needs no new column. Two such nodes that have only each other meet at a vector drawn from their pair's hash.

| Option | Why not, or why |
|---|---|
| Train the arc from the lone end only | A partition trains each arc both ways, so the neighbour would learn of it. Not built. |
| Fold in each shard | A refresh has a neighbour's final vector only in that neighbour's shard, which costs another exchange. Not built. |
| **Fold in one task** | The reserve is at most 225,000 pairs by default. The task runs beside `turn_back`, or within `moor`, so only a fresh run waits for one more step. |

## The second score

Only a night's own reserved edges can give it, and 0.3% of those are a handful. We measured two reserves for graphs with times, by `forecast.py` with seeds 1 to 3.

| | Retail | Its new items | Test edges a night | Beauty | Test edges a night |
|---|---|---|---|---|---|
| Before: a fifth of the nodes go without their newest edges for a night | .1169, .1173, .1173 | .098, .098, .101 | 71 | .1409, .1406, .1420 | 330 |
| 0.3% reserved | .1173, .1180, .1185 | .102, .101, .105 | 3 | .1431, .1423, .1418 | 7 |
| **1.5% reserved** | .1192, .1161, .1187 | .099, .097, .107 | 12 | .1422, .1405, .1412 | 37 |

With seed 0, Retail went from .1187 to .1172, its new items from .098 to .106, and Beauty from .1414 to .1407. `takeover.py` on gowalla gave .469 on the next night, before and after.
So the larger reserve costs Beauty about .001, and what the drawn nodes used to lose pays for that. We took it for five times the test edges. A second score of 12 edges is still nearly useless on one night,
and that is the price of this design. The half-life stayed at 10 days in all of these runs.

Three things make the most of the few edges:

- **A fresh run may test any pair,** since no earlier night exists. It still draws a fifth of the nodes, and its half-life is handed on.
- **All the newest edges are scored, and all fit the half-life.** Each third is scored with the choice of the other two. On the guide's shop, where 1,000 days score .031 and the default .024, eight fresh runs at different cut-offs
  found that 7 times, against 3 when only a third fitted it. The guide's own cut-off is one where the old fit was lucky and the new one is not, so its figure fell.
- **A continued night holds no basket out.** Drawing the sources of reserved edges would have delayed a quarter of Retail's baskets. The query starts from last night's vector instead, which knows nothing of the basket.
  On baskets from a random aisle, the test edges' mean cosine is .02 in a fresh run, .03 with last night's vector, and .17 with tonight's.

We expected the score to stay a forecast of the mean over customers. It is nearer the mean over edges, since a large basket more often has a reserved pair:

| Mean of 14 and of 12 nights | Own score | The next day, over edges | ... over customers |
|---|---|---|---|
| Retail | .067 | .080 | .121 |
| Beauty | .178 | .162 | .158 |

We also considered a bit for each node that says it has never lost an edge. A node that leaves altogether and returns defeats it, and [in a window it soon leaves nobody to test](bugs/k12-old-pairs-were-scored-as-the-newest.md).

## Earlier versions

Only the threshold of an old record is read. Its exceptions were trained on, and may now be scored. But each had an end with no other edge, whose vector told its neighbour nothing, and which starts anew when it gains one. That is what folding does.
On 25,000 edges of noise with 15% reserved, after a first night of 15,000, the two following nights scored:

| The first night was made by | Second night | Third night |
|---|---|---|
| Version 0.4 | .0059 | .0043 |
| This design | .0076 | .0048 |
| Popularity | .0046 | .0066 |

The standard errors were .002. A home of 0.4 keeps its 0.3% until a fresh run, since the rest has been trained on.

If the blob of a run of 0.3 is lost, nothing says whether it held anything out. Assuming today's threshold would have given a false score after a night with `holdout_share = 0`.
So that night is trained from nothing and turned onto the last, and the check of drift judges it like any other.

A run still writes `unseen`, with the threshold alone, because readers are upgraded last and those of 0.4 refuse a manifest without it.

## A second reader

The test that a folded node forgets its reserved pair passed without the signature that it was written for. One trained edge to an old node overwrites any start: the cosine with the reserved neighbour was .004.
The start survives only if the new edge leads to a new node, and the node has so many reserved edges that one more is no noticeable change. The test now has that scene.
Of 2,000 products with one edge, in a graph with times, the farthest from its shopper had a cosine of .98 in a fresh run, .96 after a refresh and .90 after a full night. After a first night by 0.4 those were .98, .96 and .87.
