# k38: a growing log lost recall to the care for erased edges

**Found by** running the floors again after the other fixes.

**How it showed.** Online Retail's forecast had fallen from .1197 to .1140, under its floor of .116. No test has that log, and the floors without changing edges could not show it.

**Cause.** c73e0d9a, the fix of [ni1](ni1-a-refresh-kept-erased-purchases.md). A node with slightly other edges starts the last round at the mean of its neighbours, since a gain can hide a loss.
On a full night that also took in every node that had only gained a few, as a popular product does daily. One round does not bring them all back.

| `forecast.py` on Online Retail | Seed 0 | Its new items | Seed 1 |
|---|---|---|---|
| e50e9e30, before that fix | .1194 | .121 | |
| 6ea31494 | .1140 | .105 | .1156 |
| ... with no such start, and no bystanders | .1189 | .118 | |
| **... with no such start for a node that has `gained`** | .1177 | .121 | .1201 |

**Fix.** On a full night, a node that has more edges and whose signature shows no loss no longer starts again. One that has changed much never did. Its first round still starts among its neighbours,
and they still shed its old vector, which costs the other .001. A refresh is as it was.

**Cost.** We expected erasure to suffer where new edges hide a loss. In our trial it did not, but in an outside test's it did: of 400 such people, 16 to 19 in 100 had the erased community named, where 14 to 16 had before, in three seeds. Chance is 3.
We kept the fix, since the floor must hold and that trace is open in any case. In our trial, 80 people each lost 2 of 32 purchases and made 3 more. This is how many had the erased community named by their vector after a night,
as a mean of three graphs. A fresh run gave 0 to 3 on a like graph, and the rest is [ni13](ni13-the-graph-hands-a-trace-back.md).

| | 4 partitions | 24 partitions |
|---|---|---|
| Before; now | 9.7; 8.3 | 16.3; 15.7 |
| ... if most other nodes gain an edge too | 12.0; 12.0 | 13.0; 12.3 |

Dropping that start for every node gave the same recall, but two to nine times the `leaning` of `tests/pipeline/test_erasure.py`. Beauty went from .1421 to .1416, and keeps its floor. `takeover.py` gives .477 on the next night. The original cases of ni1, ni2 and ni12 still pass.
The bits of continued nights change, so the code version is 120.

**Test.** `test_a_night_that_only_gains_edges_does_not_draw_the_communities_together`. `test_a_night_forgets_erased_purchases_that_new_ones_hide` guards the other side.
