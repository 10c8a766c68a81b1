# ni1: a refresh kept erased purchases in the person's vector

**Found by** an outside test of the pipeline over many nights.

**How it showed.** 100 people each lost 2 of their 32 edges. The department of those could be read from 71 of their refreshed vectors. Chance is 6.

**Cause.** There are two. A node that had changed little started from its old vector. And the products that it kept had been drawn towards it: their mean alone names the department for 45.

**Fix.** Only the first is mended: a refresh moves every node with other edges to the mean of its neighbours, as a night does. **The second is open.**

| | Named, of 100 |
|---|---|
| Before | 71 |
| **Start among the neighbours** | 40 |
| ... with none of the old vector, in place of a twentieth | 38 |
| ... and with a night's epochs and rates | 46 |
| A full night, which trains the neighbours too | 2 |

So the neighbours must be trained, though a refresh may not publish them. It does not know who they are until it has collected its arcs, so that takes another exchange in the index stage.
Training every node whenever an edge is lost would make nearly every refresh cost a night.

**Test.** `test_a_refresh_does_not_start_from_the_old_vector_of_one_who_has_lost_few_edges`.

**Cost.** None that we could measure. Over four refreshes of Gowalla, by `benchmarks nights --incremental`, recall went from .1765 to .1769.
