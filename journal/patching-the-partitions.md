# Patching the partitions

## The problem

On a usual night 4% of a lake's rows are new and 4% have expired. Indexing, cutting and packing still took 2.5 CPU µs and 110 bytes for each row of the window,
in eleven barriers before training. The kept arcs were sorted anew, and every kept node made two round trips to its shard.

## The choice: a lasting order, not lasting numbers

The plan was to give each node a number for life, and to publish it. That was not built, because a profile showed that numbers were not the cost.

| Option | What it saves | What it costs |
|---|---|---|
| Lasting numbers | The ranks in the answers to the roll: about 1 byte and 0.01 µs a row | Numbers decide bits, so they must be published, reused, carried over a change of shards, and invented for older homes. Tables get holes. Landmarks, samples and judges all rely on ranks that are dense and random |
| Arcs in one blob for each day, never rewritten | Writing the arcs: 18 bytes and 0.07 µs | Three readers need each node's arcs together, so each would merge up to 90 days, which costs as much as the sort did. An erasure rewrites every day |
| **Nightly ranks in a lasting order, and one merge** | The sort | Nothing that is published changes, and neither does any bit |

A partition's rows shift whenever a neighbour comes or goes, so even with lasting numbers every kept arc gets a new head each night. And every row of the halo must be
told its node's grade and marks, which change. So the answer to the roll has to be sent either way, and may as well carry the rank.

Ranks follow a hash of the key, so two nodes keep their order from night to night. The exceptions are a node that moves into or out of the partition, one that becomes
a landmark or ceases to be, and all nodes if a new type shifts the codes. One rule covers them: `collect` finds the longest increasing subsequence of the rows' new
places, and sorts only the arcs to the other rows, together with those that came tonight. It then merges those into the kept ones in one pass.

## What happens when

| Case | What is done |
|---|---|
| `--reread`, or any part of the cache is lost | The same `collect` patches an empty graph. The order of arcs depends only on tonight's ranks, so the bits are the same |
| A rewritten lake, or a peak day | With under a fifth of the splits left the cache is not used. Otherwise the arcs that come are sorted, as all were before |
| An erased row | Its split is dropped. The arcs, the keys and the roll are all written anew each night, so nothing of it stays |
| Giants and hubs | As before: slices stay, and a node that becomes a giant is sliced by `forward` |
| More partitions | `approve` starts the run again with a new cut, before any arc is collected. `forward` sends all the kept arcs |
| More shards, a home of 0.5, a backfill | There is no cache, and nothing else was ever needed |
| Over 2^32 nodes | Ranks are dense each night, so there is nothing to run out of or to reuse |
