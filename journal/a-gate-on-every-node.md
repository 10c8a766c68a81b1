# A gate on every node

**The problem.** With 7% of the last round's vectors replaced by noise, three graphs of three were published. [The test](bugs/k14-a-partly-wrecked-partition-was-published.md) sampled 1,024 nodes, and allowed 8.5% of them to be astray.

**What a sound node does.** We recorded the least cosine of any node in the last round, on a fresh night, a continued one and a refresh of each graph: the 15 shapes of `support/shapes.py` in 8 partitions, and Yelp, BlogCatalog and Gowalla in 16.

| A node's cosine | The shapes | The real graphs |
|---|---|---|
| After training, with its own vector from before | .10 | .53 |
| ... or with the mean of its neighbours', whichever is more | .91 | .87 |
| As published, with its trained vector | .88 | .86 |

A node's own vector alone will not do: in a chain or a tree, a few sound nodes go far to follow their neighbours.

| Option | |
|---|---|
| The sample's test on every node, with a lower share | Sound rounds have up to 2% astray by that test, so 2% of noise would still pass. It compares each node with 1,024 others |
| One test, from before the round to the published vector | Smoothing draws a wrecked node of few edges to its neighbours, and hides it |
| **Training and smoothing apart, each with a bar of 0.5, and no node excused** | Chosen |

The neighbours are summed only for the nodes that have left their own vectors. If a sound node of a huge graph should fall under the bar, the later attempts take a quarter and a thirty-second of the step, so it would cost a retraining before a refusal.
The sampled tests stay: a whole partition that turns keeps each node near its neighbours.

**The smallest damage that is caught is one node.** Of ten trials on each of five graphs (the three of `test_stitch_gate.py`, a tree and Yelp):

| Damage to one partition | Caught |
|---|---|
| One vector replaced by noise, in training or in smoothing | 100 of 100 |
| One vector moved to a cosine of .4 | 50 of 50 |
| One vector moved to a cosine of .6 | 0 of 50 |
| Two vectors swapped | 38 of 40, and 0 of 10 on the graph in which every node has 400 arcs |

So what passes is a vector that keeps a cosine of over 0.5 with its own or its neighbours'.

**Sound graphs.** None of those 54 runs had a second attempt in its last round, nor did two continued nights of a lake of 4 M rows have a wrecked node.

**Cost.** .055 of 29 CPU s, on a continued night of a lake of 4 M rows, and up to 256 bytes for each of a partition's own nodes. The digests are the same.

## Tried by an outside test

**A tight community vouched for itself.** With 1% of the edges between communities, one of 20 or 100 nodes that was rotated, reversed or collapsed in training passed six times of six, which is up to 5% of a partition.
Each node was near its neighbours, which were wrecked alike. Now a node that has moved is excused only by neighbours that stayed or were excused, and all six are caught.
In 63 sound runs, of the 15 shapes and six erasures, 39 nodes had moved and all were excused so. That is too few to speak for a huge graph, so eight nodes or a thousandth may be left over.

**What follows the round was only sampled.** Now the round seals each vector with a checksum, and each row that is written is turned back and compared with its node's. One vector at a cosine of .98 is caught, as are two that are swapped.
That takes a second product with the rotation and a copy of the partition's codes. We did not time it.

**The bar of 0.5 stays.** Sound nodes go down to .86 on small graphs, a huge one will have lower, and a bar that they cross refuses a sound night.
