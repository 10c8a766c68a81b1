# ni1: a refresh kept erased purchases in the person's vector

**Found by** an outside test of the pipeline over many nights.

**How it showed.** 100 people each lost 2 of their 32 edges. The department of those could be read from 71 of their refreshed vectors. Chance is 6.

**Cause.** There are two. A node that had changed little started from its old vector. And the products that it kept had been drawn towards it: their mean alone names the department for 45.

**Fix.** An old node with other edges is *forgetting*, since a gain can hide a loss. It starts at the mean of its neighbours. Its holder keeps the arcs of those neighbours too, the *bystanders*.
In the two middle rounds they go to the mean of their own neighbours and are trained, and in the last round the node starts among them again. A refresh publishes no bystander, and so each refresh does this anew.

| | Named, of 100 |
|---|---|
| Before | 71 |
| Start among the neighbours | 40 |
| ... with none of the old vector, in place of a twentieth | 38 |
| ... and with a night's epochs and rates | 46 |

The rest was tried in one process, on a like graph. The second figure is of a stronger test, which compares the person with the others of their department.

| | 2 erased, 1 partition | 2 erased, 24 partitions | 15 erased, 24 partitions |
|---|---|---|---|
| A refresh that starts among the neighbours (40 partitions for 24) | 48, 67 | 53, 65 | 75, 91 |
| ... and trains the bystanders | 32, 50 | 40, 57 | 53, 85 |
| ... and moves both to their means | 5, 21 | 5, 27 | 16, 66 |
| **... and untouched bystanders hardly heed a changed node** | 1, 16 | 1, 22 | 3, 46 |
| A night, before (40 partitions for 24) | 10, 30 | 33, 55 | 25, 72 |
| **A night, now** | 4, 16 | 11, 33 | 20, 56 |
| A fresh run (40 partitions for 24) | 10, 8 | 5, 6 | 5, 6 |

So nights leaked too, where a bystander in another partition kept seeing the old vector. They now do the same, but a node that has changed does not start again in their last round.
That gave 13, 43 in the last column, but raised the cosine of held-out baskets, which `test_the_newest_edges_do_not_give_themselves_away` forbids.

Three things went wrong on the way, on Gowalla, and the figures above predate the last two mends.

- Bystanders that followed a changed node, and were then published where they had been, left it stranded. So they hardly heed it. Nor has a node any if it grew by a quarter and shows no loss.
- Starting every node again in the last round cut the score for taken-over accounts from .47 to .33. One that has changed by gaining edges no longer does, unless its signature shows a loss.
- After that start, a refresh's short last round cost about .01 of its own recall. It is now as long as a night's. Over four refreshes the referee's recall is .1786, and was .1773.

**The stronger test still beats chance, after a refresh or a night.** We take that for a trace in nodes two hops away and more, from which any vector in this space is made. Only `--fresh` has none.

Making a night of every refresh that may have lost an edge was not built. With a moving window that is every refresh, and unchanged nodes would not keep their bits.

**Test.** `test_a_refresh_forgets_erased_purchases_as_a_night_does`.

**Cost.** A refresh trains the bystanders, has a last round of twice the length, and gathers every neighbour twice where it did so once. The middle rounds of a night gather the forgetting neighbours too.
Its training is now .665 of a fresh run's, so the limit in `test_ten_nights_keep_the_space_and_the_quality` was eased from .6 to .68.
