# Lookups, search and new nodes

On runs of the market graph at 20e6 edges, unless another is named.

## A paused storage node

`benchmarks/lookups.py` showed one lookup of 2.1 s whenever a node was paused: the storage client waits two
seconds before it asks the other copy, which suits a shuffle. Lookups now have a client of their own that waits
0.1 s, and the worst lookup took 0.21 s. Scans keep the patient client, since asking twice for megabytes
would add to the load that made the answer late. A killed node refuses connections and costs nothing to speak of.

## The index

This has been [replaced](the-search-index.md).

USearch with 8-bit vectors proposes 40 candidates, and their published vectors rank them. With a search
breadth of 256, recall@10 was 0.99 for a node among its own type, and we would have stopped there. But the
products nearest to a *shopper*, which is the question that recommendations ask, had only 0.89. For that pair,
among 253,000 products:

| Links | Breadth to build | CPU s to build | Recall at breadth 256 | 1,024 | 2,048 |
|---|---|---|---|---|---|
| 16 | 128 | 41 | 0.901 | 0.974 | 0.990 |
| 32 | 128 | 43 | 0.912 | 0.982 | 0.991 |
| 32 | 256 | 73 | 0.942 | 0.992 | 0.997 |

A hundred candidates in place of 40 changed nothing, so the loss is in the walk and not in the 8 bits. We took
the smallest graph and the widest search: 2 ms more for each query, and at least 0.986 on every pair of types.
Recall has not been measured on a type of over 737,000 nodes.

## New nodes

`fold_in` is a plain weighted mean. On 2,102 nodes held back from the 2e6 graph it gave a community accuracy of
0.902, against 0.872 for the same nodes in a run that trained on them, so we tried nothing cleverer. That score
rewards smoothness; it does not show that a folded vector is as good at telling close neighbours apart.

## Evaluate, beside the referee

| | community | department | link | fine_link | seam_link | seam_label |
|---|---|---|---|---|---|---|
| `graphquilt evaluate` | 0.889 | 0.933 | 0.685 | 0.544 | 0.396 | 0.940 |
| `benchmarks/referee/score.py` | 0.886 | 0.931 | 0.685 | 0.544 | 0.395 | 0.940 |

They share definitions, and neither code nor samples. A test keeps them together.
