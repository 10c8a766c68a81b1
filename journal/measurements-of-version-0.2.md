# Measurements of version 0.2

These were on the page about quality, which now has only what a user needs. Unless a section names another commit, they are of 768d5c0.
A continued night then trained only the nodes that had changed, and a share of the others in turn.

## Weights

    python -m benchmarks quality GRAPHS --only market-weights yelp-weights

Weights such as spend span orders of magnitude, so by default they are [tempered](../docs/settings.md#weights). The rows that are *taken literally*
have `weights = "literal"`. There are two experiments, and neither reads the labels.

- **Random weights** are exp(N(0, 2²)), and mean nothing.
- **Half false** gives half of the edges a wrong target, like accidental clicks, and gives the true edges more weight on average. The
  logarithms of the weights have a standard deviation of 0.5 (mild) or 2 (heavy-tailed), and half of their variance is noise.

| Edges and weights | Market community | link | Yelp community | link |
| --- | --- | --- | --- | --- |
| no weights | .886 | .715 | .471 | .224 |
| random weights | .877 | .711 | .463 | .220 |
| random weights, taken literally | .713 | .612 | .274 | .123 |
| half false, no weights | .730 | .635 | .206 | .099 |
| half false, mild weights | .764 | .656 | .250 | .116 |
| half false, mild weights, taken literally | .763 | .658 | .270 | .124 |
| half false, heavy-tailed weights | .763 | .657 | .268 | .118 |
| half false, heavy-tailed weights, taken literally | .675 | .601 | .227 | .105 |

With random weights, the defaults keep at least 98% of both scores, and the floor is 95%. Taken literally, the same weights lose up to 45%.
Weights that carry signal do better than none in all four cases. If they are mild, taking them literally is as good or a little better. If
they are heavy-tailed it is much worse, and on the market it is worse than having no weights.

## Hubs

In these graphs one product has 30 M of the 300 M edges, and there are 512 partitions. In the referee's market the hub's edges repeat. In the
other graph it has 30 M distinct neighbours, among 34.8 M nodes:

    graphquilt synth graph --edges 300e6 --hub-distinct
    python -m benchmarks steps --graph graph --partitions 512

A hub must not make one task much longer than the rest. On the market, the partition with the most training work has 1.16 times the
median, and the aim is 1.2. The steps before training were timed at commit 1c803eb, and have not been timed since:

| Largest over median | Aim | Repeated neighbours | Distinct neighbours |
| --- | --- | --- | --- |
| A task's CPU time: parse, number, route, collect | 2 | 1.7, 1.4, 1.6, 1.7 | 1.7, 1.1, 1.6, 1.4 |
| ... link | 2 | 2.5, of 0.04 s | 1.6 |
| ... the worst step of the cut | 2 | 1.6 | 1.9 |
| ... pack | 2 | 1.5 | 1.6 |

The machine was busy, and the slowest of hundreds of short tasks is mostly noise. Several tasks of `link` passed twice the median,
whereas a hub would slow only one. The benchmark therefore times each task twice, and takes the shorter time.

## The cut

    python -m benchmarks cut --edges 20e6 --partitions 32
    python -m benchmarks cut --graph gowalla --partitions 64 --nodes-per-landmark 200

These are single runs. `nodes` and `work` give the smallest and the largest partition, as shares of the mean. The cut
evens out the work, in which a node counts as 40 arcs.

| graph, partitions | arcs_cut | ... by a hash | fan_out | halo | nodes | work | cpu_seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| market 20 M, 32 | 0.444 | 0.969 | 6.63 | 4.77 | 0.90 to 1.07 | 0.91 to 1.06 | 6.4 |
| gowalla, 64 | 0.582 | 0.984 | 6.43 | 5.43 | 0.71 to 1.16 | 0.90 to 1.06 | 0.8 |
| ... with one landmark in 200 | 0.726 | 0.984 | 8.72 | 7.72 | 0.83 to 1.13 | 0.91 to 1.06 | 0.5 |
| yelp, 16 | 0.670 | 0.938 | 6.01 | 4.27 | 0.67 to 1.31 | 0.90 to 1.04 | 0.4 |
| blogcatalog, 8 | 0.706 | 0.876 | 5.58 | 4.34 | 0.62 to 1.44 | 0.92 to 1.05 | 0.2 |

[The journal](dwarf-partitions.md) has the balance at up to 8,192 partitions.

Mt-KaHyPar, which holds the whole graph in one machine, reaches a fan-out of 4.45 on yelp and 4.96 on blogcatalog. But it
minimises fan-out alone, and cuts 82% of the arcs of both. [The journal](the-cut.md) says why we do not
follow it there, and commit 72abaef has that comparison.

## Night after night

    python -m benchmarks nights --edges 20e6 --seed 3 --every 10 --sources 40000
    python -m benchmarks nights --graph gowalla --partitions 64 --every 5 --sources 10000
    python -m benchmarks nights --graph yelp --partitions 16 --every 3

These tables are of the first incremental runs, which also trained each node once a week. [The journal](every-node-every-night.md) has
today's full and incremental runs, over ten nights.

Each of 30 runs continues the last, and some are compared with a fresh run of the same night. The aim is to stay within 2% of its recall, for that
night's new nodes too. The market here is the drifting one of `graphquilt synth`, so its scores are not those of the tables above.
On the real graphs, 1% of the nodes get new ids each night, and 3.5% of the edges come or go. The method is that of commit 8904ba4.

These are the continued runs' differences in Recall@20, over all the compared nights, with their standard errors:

| Graph | Nights compared | All edges | From new nodes | To new nodes |
| --- | --- | --- | --- | --- |
| market of 20 M edges | 10, 20 and 30 | -1.6% ± 0.2% | **-2.3% ± 1.3%** | +3.7% ± 2.2% |
| gowalla | every fifth | +2.2% ± 0.3% | +3.4% ± 1.5% | +2.8% ± 1.6% |
| yelp | every third | +2.4% ± 0.6% | +1.7% ± 6.3% | +13.1% ± 5.4% |
| blogcatalog | every third | -0.8% ± 0.6% | +11.5% ± 5.3% | **-7.1% ± 4.3%** |

Overall recall meets the aim everywhere. The two figures in bold miss it, though by little more than a standard error at most. When every node was trained every
night, the market was 0.5% behind overall, and 2.5% for new nodes. The real graphs flatter a continued run, because they do not drift, and it has seen edges that the fresh run lacks.

No night was held, replanned or retrained. In the next table, the cosine is between two successive nights' vectors of the nodes that
stayed, and its aim is 0.9. Work is that of the least and the most loaded partition, as a share of the mean.

| Graph | Arcs trained | Least cosine | Work on any night | ... on night 30 | Arcs cut, nights 1 and 30 | Worst alignment error |
| --- | --- | --- | --- | --- | --- | --- |
| market of 20 M edges | 22% to 23% | .995 | 0.88 to 1.07 | 0.92 to 1.05 | .409, .395 | 0.12 |
| gowalla | 30% to 32% | .995 | 0.90 to 1.06 | 0.90 to 1.06 | .552, .504 | 0.11 |
| yelp | 29% to 38% | .983 | 0.89 to 1.06 | 0.90 to 1.06 | .629, .602 | 0.19 |
| blogcatalog | 29% to 36% | .987 | 0.89 to 1.06 | 0.90 to 1.05 | .684, .650 | 0.32 |

On the market, a continued night's tasks took 19 CPU seconds, and a fresh run's 53. [The journal](the-brief-night.md) has what was tried.

## By degree, and fraud rings

    graphquilt synth graph --edges 20e6 && graphquilt run graph --home home && graphquilt evaluate graph --home home

| degree | nodes | community | link |
| --- | --- | --- | --- |
| 1-2 | 0.6% | 0.495 | 0.472 |
| 3-5 | 4.6% | 0.717 | 0.597 |
| 6-10 | 16.4% | 0.882 | 0.688 |
| 11-30 | 45.4% | 0.984 | 0.717 |
| 31-100 | 26.7% | 1.000 | 0.725 |
| 101+ | 6.3% | 0.999 | 0.708 |

Ring recall is the number of a ring member's fellows among its ten nearest nodes, as a share of the most that there could be.
The aim for shoppers is .75.

| Run | Shoppers | Products |
| --- | --- | --- |
| Fresh, with the old trainer of commit 5e38b48 | .631 | .899 |
| Fresh | .969 | 1.000 |
| After 30 continued nights | .977 | not measured |
| A continued night on which the whole ring arrives | .849 | .922 |
| ... in 256 partitions, not 32 | .765 | .933 |

The last three rows use other seeds of the graph, and the method of commit 2646f62. [The journal](fraud-rings.md) says where the
gain comes from, and why a new ring is harder.
