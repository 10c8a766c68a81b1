# The search index

The cells and the search have since been [remade](one-search-index.md).

## The problem

The first search of a large type built a USearch graph on the reader's machine: 192 CPU seconds for 737,000 nodes, and again for each
relation. Among 50 M products, an exact search for 2,000 queries took over six minutes. We wanted a new reader to answer within 5 s at
300 M edges, and later within 50 ms, with 95% of the exact top 20. [The older entry](lookups-and-search.md) has that index, which is in commit 2985486.

A graph index is no use to a reader that is far from the data, since each step of its walk is a round trip. So we took an inverted file:
*cells* of similar nodes, each stored in one piece, and a directory of their centres. A partition is already a region of the space,
so each divides its own nodes, and no clustering sees the whole graph.

## How to make the cells

These are from a throwaway script on published vectors. Each figure is the share of the exact top 20 that lies among the 32,000 nodes of the most promising
cells. A cell's promise is the query's cosine with its centre, plus its highest bias. "Words" has 1.26 M targets, "tiles" is 50 copies of Gowalla
with 2.05 M, and "market" is `synth` at 300 M edges with 3.8 M. The second figure ranks by the cosine alone, for sources of another type.

| Cells | Words | Tiles | Market |
|---|---|---|---|
| 512 nodes, by bisection | .724, .890 | .974, .989 | .953, .950 |
| ... and three rounds of k-means | .794, .955 | .990, .997 | .966, .964 |
| ... with the top 1/64 and 1/8 by bias in cells of their own | .995, .916 | .984, .993 | .947, .936 |
| 128 nodes, with k-means | .979, .994 | .995, .999 | .985, .982 |
| 256 nodes, with k-means | .919, .980 | .992, .998 | .978, .975 |
| ... with the bias as a coordinate | .988, .977 | .992, .998 | .978, .974 |
| ... with bands of bias 0.4 wide | .995, .976 | .992, .997 | .981, .975 |
| **... bisecting 64 nodes a cell, and assigning the rest once** | .994, .957 | not run | .980, .972 |

- We expected the generator to be the hard case. The real graph was: its answers are the few most popular words, and each of those makes a cell of rare words look promising.
- Tiers by rank cured that, and hurt the market, whose biases are close together. Bands by value appear only where the biases are spread.
- Centres of unit length beat plain means by 1 to 7 points in a search by cosine, since a mean shrinks in a loose cell.
- Cells of 128 are better still, but double the directory and the parts to read.
- Clustering every node took 3.4 µs a node. The sample takes 0.8, for the two points lost above. A search reads at least 48,000 nodes, to have some slack.

## What it gives

These figures are from before [c4](bugs/c4-the-index-missed-scattered-answers.md), since which a search reads more, finds more and takes longer.

`python -m benchmarks search`, 300 sources for each pair of types, on a busy machine. Gowalla itself is small enough to be searched exactly.

| Graph | Recommendations among the targets | Worst pair of types and method | Median ms |
|---|---|---|---|
| Words | .986 | .977 | 2 to 6 |
| Tiles | .991 | .986 | 4 to 6 |
| Market | .982 | .958, among 11 M shoppers | 6 to 17 |

The same market run was copied to each kind of home. Each query recommends 20 of 3.8 M products to another shopper, and includes the shopper's lookup.
The machine's load was 25 to 87 on 32 cores, and the servers ran on it too.

| Home | A new process's first answer, s | Later, median ms | p95 | After `preload` |
|---|---|---|---|---|
| A folder | 1.3 | 8 | 25 | |
| Three storage nodes | 1.6 | 17 | 35 | |
| SeaweedFS on loopback | 1.6 to 3.4 | 190 | 270 to 440 | 17 ms; it takes 4.5 s |
| ... with up to 40 ms added to each request | 2.3 to 3.2 | 410 | 590 to 680 | 64 ms; it takes 6.9 s |

**From a bucket, 50 ms is missed** until the cells are in memory, because a query's cells lie in many partitions and cost about 50 requests. `preload` reads them all,
at 150 bytes a node. What then remains is the source's own lookup, whose round trips follow one another. We did not preload in the background by default,
since a command that asks one question should not fetch 600 MB. The first answers assume compiled kernels.

2,000 queries take 8.7 s, against 36.6 s exactly. Recall has not been measured beyond 300 M edges, where cells grow because a partition has at most 64 for a band.

## What it costs

The index holds every vector a second time: 2.36 GB beside the shards' 2.36. The publish stage went from 33 to 83 CPU seconds in a night of about 750, though the fit of the bias
arrived between those two runs and has a part in that. Cells that held only addresses, or 4-bit codes, would be smaller, but a query would then gather rows from every
shard. We did not build those. Storing the vectors only in cells would remove the copy, at the price of a shuffle in every export and every continued night.
