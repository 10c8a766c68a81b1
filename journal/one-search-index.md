# One search index

## The problem

A query took 47 ms among 1.3 M products, 157 on a sparse graph, and 846 with a stock list. It read a sixteenth of its type, and decoded that to floats.
One task also joined every partition's list of cells. We wanted 3 ms at 95% of the exact top 50, up to 400 M products, at little cost to the night.
[Reading](../docs/reading.md#the-index) has the result. The other figures here are from single runs on a busy machine, most of them by throwaway scripts.

## Cells

We expected to have to move misplaced nodes to other partitions' cells, which costs the night a shuffle. That guess was wrong: the cells were too coarse.
A partition had at most 64, and a centre that stands for several communities is near none. This is the overlap in the best 16,000 nodes, for 500 sources.

| Cells | Market | Gowalla ×14 | Words | Lake | Sparse |
|---|---|---|---|---|---|
| 256 by bisection, at most 64 (before) | .983 | .982 | .973 | .985 | .488 |
| ... with no such limit | .983 | .982 | .993 | .985 | .834 |
| 256 by k-means | .988 | .987 | .993 | .982 | .876 |
| **128 by k-means** | .992 | .994 | .998 | .988 | .940 |
| ... and the 2,048 highest biases besides | .993 | .994 | .999 | .997 | .940 |
| 64 by k-means | .996 | .997 | .999 | .994 | .979 |

Cells of 64 would double the centres that a reader holds. Bands of bias 0.2 wide changed little, and 0.1 lost two points on the market.

**The night's cost.** The k-means multiplies bytes, so its bits are the same everywhere. Making a part of 20,000 nodes took 1.1 CPU µs a node, and now 0.9 to 1.0.
With production's 267,000 it took 0.9, and now 1.4, or 2.5 with only AVX2. A fresh night takes about 100. A part grows by 0.7 to 1.6 bytes a node.
The night's wall time was not compared. Each part now holds its own list of cells, since at production they come to 2 GB.

## The kernel

`kernels/top_k.py` serves single queries, batches, routing and the table for everyone. One query costs 6 ns a target, and merely summing the same bytes costs 5.4.
Many queries cost 0.5 ns a pair: seven-bit products rule a target out only if it falls short by more than the query's rounding error, so no answer changes.
Insertions then dominate, at 25 to 45 µs a query for k = 50. Unsigned indices in the heap gained nothing.
The table divides its allowed targets with the same k-means, but does not read the published cells.

The rest of a query is Python. Looking the source up took 650 µs. Searching only the key's own bucket, and reading its degrees in the same round trip, made that 510.

## When a search stops

A query watches its best 150, and scans four times as many cells if too many of them lay in the later half. The table has the overlap, and the share of queries that ended by scanning everything.

| Strays allowed in each round | Market | Sparse |
|---|---|---|
| 1 of 150 | .997, 3.0% | .998, 73% |
| 1 of 100 | .996, 1.8% | .990, 27% |
| **1, 3, 6 of 150** | .996, 0.6% | .996, 29% |
| 1 of 150, then 1 of 50 | .996, 1.2% | .986, 8% |

Watching 100 lost a neighbour of the best seller in [c4](bugs/c4-the-index-missed-scattered-answers.md)'s test. The last rule gave .947 for similar nodes of the sparse graph with a fifth in stock.
A first limit on the rounds stopped at 262,000 nodes among 7.8 M sparse products, and found .93. The limit of 16 M finds .99 there, in a median of 30 ms after `preload`; c4's rule found .97 in 411 ms on a like graph.
A sparse run of version 0.4 has coarse cells, so nearly every query scans it all, in 18 ms.

## An index of the centres

400 M products have 3.1 M centres. We imitated them with turned copies, whose centres are as unlike as they can be. This is the overlap after 32,000 centres and 64,000 nodes.

| Groups of centres | Seconds to make | Market | Gowalla | Lake | Sparse |
|---|---|---|---|---|---|
| None: all 3.1 M are scanned | | .995 | .991 | .955 | .81 |
| 4,096, by k-means over all | 10 | .836 | .720 | .846 | .41 |
| 16,384 | 50 | .950 | .934 | .907 | .49 |
| 32 centres of one partition | | .940 | .952 | .915 | .40 |
| 16 | | .975 | .957 | .942 | .50 |
| 8 | | .989 | .979 | .940 | .60 |

We took groups of 12 neighbours. A reader makes them in 2 to 9 s, so they need no format, and old runs and refreshes have them too.
A head of the 128 cells with the highest biases (commit 4fddac2c) moved the market from .954 to .960 and the lake from .936 to .940, which is within the noise of 100 queries. We removed it.

A sparse catalogue of that size is not solved, and neither is the tail: one of the lake's queries in a hundred read for seconds.

## Stock lists

A stock of up to 250,000 is looked up once, and scanned exactly. A thin one of up to 4 M gets cells of its own in memory, since the type's would be nearly empty.
Any other filters the type's cells, each when it is first read. The filter is consulted only for a target that would enter a list. A stock holds ids and no places, so it outlasts its run.
