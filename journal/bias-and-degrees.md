# Publishing a bias and a degree

**The problem.** Training draws negatives by degree, so a cosine has popularity divided out, and nothing put it back. On
Gowalla, Recall@20 over the whole catalogue was 0.111 by cosine. With the same trainer and the bias of
`temperature × ln(1 + degree)`, read from an export, it is 0.166 (NDCG 0.141; 64 partitions, commit 775ae63).

The other figures are from the market graph at 20e6 edges, on a machine that was busy with other work.

## Counting

The degree in one relation ranks better than the whole degree, so it has to be counted by relation, and exactly, although
hubs keep only a sample of their arcs. We considered three places to count it, and built only the last.

- A step of its own would add an exchange between every split and every shard.
- Each arc could carry the number of dropped edges that it stands for. But a packed column is as wide as its largest
  value, so hubs would make all the arcs beside theirs larger.
- Every split already sends each distinct key to its shard, with a count of its edges. That count became a short list of
  relations and counts. This adds no task and no request.

| | Before | After | Added for each edge |
|---|---|---|---|
| Keys that `parse` sends | 39.3 MB | 45.8 MB | 0.33 bytes |
| Degrees kept from `number` until `publish` | | 6.3 MB | 0.32 bytes |
| The published run | 308.7 MB | 313.9 MB | 0.27 bytes, or 5 bytes a node |
| All that the run writes | 2,004 MB | 2,022 MB | 0.9 bytes |
| CPU time in the two functions that count | | 0.9 to 1.1 s | about 50 ns |

`base_bias` was zero in these runs, and so took no space. Real values will add about 4 bytes a node. Whole steps varied by
more than the counting costs (`parse` took from 4.6 to 5.6 s before the change), which is why the functions were timed alone.

The first version sorted both ends of every edge by relation, and passed over them twice. We had guessed that this would be
lost in the cost of parsing, but it raised `parse` from 5.6 to 8.2 s. On a made-up split of 620,000 edges, in ns an edge:

| Way of counting | With the allocator's defaults | With the workers' allocator settings |
|---|---|---|
| The old total, without relations | 4 | 6 |
| The first version | 143 | not run |
| **One relation at a time, with a counter for each node** | 81 | 45 |
| Sorting pairs of node and relation as int64 | 53 | 60 |
| A dense table of nodes by relations | 38 | 22 |

The dense table cannot hold thousands of relations, and sorting does not add up the counts that splits have already made.
We kept the one method that serves both steps and any number of relations.

## Storing

A run stores degrees and `base_bias`, and readers compute the bias, since storing it for every relation would not be sparse.
They are in a third blob of each shard, with one section for each bucket of keys. So the two older blobs keep their format,
a run of version 0.1 simply lacks the third, and a lookup of vectors alone reads no more than it did. From a local folder, one
id takes 0.26 ms by `vectors` and 0.35 ms by `find`, which also reads the degrees.

Only relations that have edges get a code. Otherwise an unused name in a Parquet dictionary would change the digest.

## Searching

This is recall@20 against exact search, for 300 shoppers among 253,888 products, at the usual breadth of 2,048.

| Index | Overall bias | Bias for `bought` | CPU s to build |
|---|---|---|---|
| The cosine index, with its best 200 ranked again | 0.642 | 0.677 | 65 to 70 |
| Inner product, with the bias as an extra coordinate | 0.995 | 0.998 | 56 to 64 |
| **Cosine, with the bias folded into two extra coordinates** | 0.997 | 0.999 | 75 to 76 |

The inner product did as well as folding, but its 8-bit scale has to be the same for all nodes and chosen beforehand, and
values beyond it are clipped. Folding needs no such choice. Its price, like the inner product's, is one index for each type and
relation that is searched. In the end `benchmarks/similar.py` gave a recall@10 of at least 0.987 for every pair of types, with
either bias, among up to 739,369 nodes.

## Nodes that no search could reach

A test of recall among 3,000 nodes passed at first, and later failed with 0.94. We suspected the folding, but an exact search of
the folded 8-bit vectors found everything, and the same loss appeared with no bias at all. The cause is a race in USearch
([reported there](https://github.com/unum-cloud/USearch/issues/735)): threads that insert at the same time can leave a node
with no link to it. So the cosine index had this fault too. Of 30,000 synthetic nodes, in one build each:

| Threads | Unreachable nodes |
|---|---|
| One | 0 |
| 32 | 196 |
| 32, after the first 1,000 nodes | 102 |
| One more for every 2,000 nodes in the graph | 6 |
| **One more for every 10,000** | 1 |

This makes the race rare and does not remove it. The recalls above were measured before this change.

## Exports

The relation is part of what `_EXPORT` records. Otherwise two machines that exported parts of one run for different relations
would have passed for one export, and `_SUCCESS` would have been written over a mixture.
