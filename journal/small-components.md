# Small components

**The problem.** A review found that the two nodes of an isolated pair got unrelated vectors. We added 100 copies each of several small
components to a graph of 40,000 nodes in communities, and ran it with 8 partitions and one landmark in 16. Every bipartite
component was affected. All nodes vote at once, so its two sides swap partitions in every round and never meet. The stitch then moves each
side to where the other was. A component with a triangle was sound.

**The options.** The table gives the median cosine across a component's edges, and its tenth percentile in brackets.

| | Pair | Path of 3 | Path of 5 | Star | Triangle | Cycle of 4 | K3,3 | K4,4 |
|---|---|---|---|---|---|---|---|---|
| Before | .08 (−.01) | .14 (.05) | .24 (.12) | .16 (.09) | 1 (1) | .19 (.10) | .22 (.13) | not measured |
| The centre stays put in the second round | 1 (.06) | 1 (1) | .99 (.37) | 1 (1) | 1 (.63) | 1 (.16) | .96 (.14) | .22 (.16) |
| It stays put in the second and the last (chosen) | 1 (1) | 1 (1) | .99 (.57) | 1 (1) | 1 (.65) | .99 (.81) | .90 (.15) | .22 (.16) |

A *centre* is a node that no neighbour outranks, by degree and then by handle. Its shard can tell that without any exchange. We first
thought of giving both nodes of a pair one owner in `assign`, but that would have left the stars and the paths as they were.

**Which centres.** Gowalla has about 130 nodes that outrank all their neighbours, and Yelp about 200. Those are in the giant component, and
need no help. So a centre must also have at most three neighbours, or only neighbours with at most three edges. The cuts of Gowalla, Yelp and
BlogCatalog are then the same as before, bit for bit, and the 20e6 market meets its floors.

**What is left.** An isolated bipartite component in which every node has four or more edges still swaps, unless its sides differ in both
type and degree. A triangle is now split more often, because two of its nodes may agree on a partition without the centre.
