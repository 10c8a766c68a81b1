# A cheaper cut

**The problem.** From the seeds of the cut to the neighbours' addresses, a fresh night took eight wide steps and three serial ones,
and 1.2 µs an edge. The second and third votes each gathered 24 bytes for every neighbour, 23 B an edge, to learn a number of 13 bits.
A trace of 16 real machines showed that moving bytes cost as much as all the computing, and that barriers idled 14% of the cores.

CPU times here are from single runs on a very busy machine, and may be out by a third. "Market" is the referee's.

## Labels against a sorted list

A shard's graph now lists its neighbours in order of shard and rank. It sends each shard the gaps between the ranks that it wants,
once, and gets bare labels back in the same order, so the answers need no rearranging. A partition asks for its neighbours' addresses
in the same way, inside a shuffle that `pack` already sent. On the market at 300 M edges, in 256 shards and 8,192 partitions, the
list takes 1.0 B an edge and a round's answers 1.8. The same gaps halve the shard's stored handles, which only two steps now read.

None of this changed a bit: the digest of the market at 20 M edges was the same before (7c47ac2) and after (e9170ce).

To sort the neighbours we mark each shard's ranks in a bitmap, and count the marks below a rank. On 14 M random heads in 4,096 shards
that took 14 to 40 ns an arc. Walking the set bits took 61, and NumPy's sort of packed keys took 32 where the bitmap took 22.

## The CPU was waiting for memory

**Wrong guess:** that the time went on decoding the graph four times and on chains of NumPy passes. Decoding is 7 ns an edge. The
tally of votes took 44 ns an arc, and 6 if the labels lay in order, because its mispredicted branches keep the processor from running
ahead to the next label. Prefetching 128 arcs ahead made it 10. These are ns an edge, for one task of 5 M edges of `synth`:

| | The first vote | A later vote | assign | pack |
|---|---|---|---|---|
| Before prefetching (c6e1763) | 212 | 149 | 130 | 236 |
| After (55d437c), with huge pages | 57 | 35 | 99 | |

`pack` ended at 113, on a partition of the market of the same size. Its hash table is 40 of that, and sorting instead was no faster.

## Prices without waiting

Bare labels need their prices first, so at first each round was three steps: bid, price and announce (c6e1763 to 79d77b3). That made
nine wide steps. We simulated four ways to have fewer. The figures are the share of arcs cut.

| Graph, partitions | yelp, 16 | blogcatalog, 8 | gowalla, 64 | ... one landmark in 200 | market 20 M, 32 | ... 512 | market 300 M, 8,192 |
|---|---|---|---|---|---|---|---|
| Three rounds, exact prices | .683 | .697 | .591 | .724 | .432 | .617 | .631 |
| Two rounds | .711 | .712 | .623 | .822 | .467 | .672 | .728 |
| Labels at the last round's prices | .679 | .703 | .606 | .747 | .431 | .618 | |
| No prices until the last round | .729 | .731 | .623 | .762 | .431 | .620 | |
| **Each shard's own prices until the last round** | .682 | .696 | .589 | .726 | .431 | .616 | .632 |

A shard is a random sample of the nodes, so it can find prices by itself, as long as it ignores an imbalance within two standard
errors. The last column gives a shard 60 nodes for each partition, as production has. With only 7, as a graph gets only if far too many
partitions are forced on it, the cut was .647. The final prices still come from all the shards, so the balance is as it was.
The cut and pack now take seven wide steps and one serial one, which took 1.7 CPU seconds for 8,192 partitions, and can use threads.

This changes the bits of any graph with more than one shard. With the trainer of a476f9f and seed 0, gowalla's recall is .1868, and
.1734 with few landmarks. The market at 20 M has .8863 in `community`, .7138 in `link` and .6005 in `fine_link`. All of those meet
their floors. So does gowalla after ten nights, but with .1860 it has nothing to spare. With the older trainer, the market's
`community` went from .8858 to .8847, just under its floor. We did not score the market at 300 M.

**Two rounds are a false economy.** They save one vote, but the market's partitions then have 9% more outside neighbours, which every
stitch must gather. They also missed two floors that three rounds met with the same trainer: yelp's `community` fell from .469 to .463,
and the recall on gowalla with few landmarks from .172 to .166. That variant was `ROUNDS = 2` in the code of c6e1763.

## Not done

- **Members that travel with their heads' addresses.** A row in a partition is known only after a sum over all the shards, so this
  needs two more barriers before `pack`. Training waits for neither `address` nor `find_neighbours`.
- **A partition's graph in order of owner.** In the order of first appearance, the heads that occur once lie in sequence in memory,
  and sorting would scatter them. We did not measure that. The gathers are sequential at the owner anyway, since the answers come
  in order of shard and rank, as an owner's rows do.
- **Reading all the seeds in the first vote.** By arithmetic that is 17 MB a task at production, against 23 MB for the gather,
  and it would grow with the graph.

## The gate at 8,192 partitions

We packed and trained every partition of the market at 300 M edges. A partition then has only 1,900 nodes and ten landmarks, where
production's have 256,000 and 1,300. None was retrained or refused, and the threshold is .85.

| | Median error | 99.9% | Worst | Work, as a share of the mean | Most arcs cut in one partition |
|---|---|---|---|---|---|
| Exact prices, and the trainer before a476f9f | .162 | .265 | .291 | .85 to 1.12 | .92 |
| Each shard's own prices, and a late draft of that commit's trainer | .171 | .260 | .292 | .84 to 1.12 | .94 |
