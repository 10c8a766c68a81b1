# A night that costs what has changed

**Problem.** Nearly every run continues the last one, and only a few per cent of the edges are new. Yet a continued night moved 94% of a fresh
night's bytes (454 against 481 an edge, at commit 5e38b48), and took 0.7 of its time on 60 machines. The input is a whole snapshot, in any order and in any files.

## Three designs

**Keep the packs, and patch them.** This was the plan that we were given: keep yesterday's numbers, owners and packed partitions, and send only the edges that came or went.
We worked it through on paper, and did not build it.

- In a reordered snapshot, finding the differences takes a shuffle of its own. The cheapest that we could think of is a fingerprint of each node's edges, sent with its key.
- A pack would have to keep each arc's relation and raw weight, because merging and tempering cannot be undone. That is about 14 bytes an edge, in two copies, for each
  run that is kept: 1.1 TB at full size, where the whole test cluster has 5.7.
- It saves only the routing of arcs. Every node would still be trained, gathered and published, and training is the larger cost.
- It adds state that can be lost, and a second path to rebuild it.

**Route arcs straight to yesterday's owner.** That drops the cut and the pack, and keeps no state. But it still moves and trains every arc, and nothing would restore the balance. It was not built either.

**Train only the stale nodes.** If a node is not trained, nobody needs its arcs, so they need be neither moved nor kept. The fingerprint that the first design needs is then enough by itself.
We built this one. It keeps yesterday's owners and vectors, and four bytes a node more. It does not keep the numbering, since the keys must meet in their shards anyway
to be compared, and numbering them there costs nothing more.

The fingerprint is a MinHash, and not a checksum. Nearly every popular product gains or loses some edge each night, so a checksum would call most arcs changed. With four lanes, the
chance of being noticed grows with the share that has changed.

## What it gains

| | Commit 5e38b48 | Now |
|---|---|---|
| Arcs trained, on the generated market | All | 22% |
| Bytes an edge over loopback, 80 M edges | 454 | 112, which is 0.25 (aim 0.35) |
| 4 B edges on 60 machines of 4 cores | 135 and 140 s | 41 to 44 s |

Nearly half of what is left is reading and numbering the snapshot, which no design can skip while the input may come in any order.

## What it costs in quality

The first version was 2.2% behind a fresh run's recall on nights 10 and 20, where training every node had been 0.5% behind. The floor is 2%. These variants each ran 14 nights of the market at 20 M
edges, and were compared with a fresh run on 120,000 sources. The standard error is 0.3%. They were patches in a working copy, and none was committed.

| Variant | Recall against fresh | CPU s a night |
|---|---|---|
| Four steps from a learning rate of 1, with 512 negatives | -2.4% | 22 |
| Clusters of 4,096 | -2.6% | 22 |
| A third of the blend with the neighbours; half the smoothing | -2.3%; -2.3% | 23; 22 |
| Much-changed nodes start anew from their neighbours | -2.4% | 22 |
| Much-changed nodes are trained on a second night | -1.9% | 22 |
| A change of 1/32 in the degree counts | -1.9% | 23 |
| A turn every 4 nights; every night | -1.8%; -0.2% | 24; 40 |
| Six steps, with 768 negatives | -1.7% | 22 |
| 1,024 negatives | -1.5% | 23 |
| **... from a learning rate of 1.5**; of 2 | **-1.1%**; -1.1% | 22; 23 |

A node that is trained once a week has farther to go, and keeps its last step's noise for a week. Hence the bolder start and the extra negatives.
With another seed of the market, over 30 nights, the chosen variant is 1.6% ± 0.2% behind. [The quality page](measurements-of-version-0.2.md#night-after-night) has that, and three real graphs.
So the saving is not free: a team that wants the last per cent sets `refresh_nights = 1`.

**Wrong guesses.** We expected smaller clusters to help, since a cluster of stale nodes spans four times as much of the graph. After seven nights they were no better (-1.4% against -1.1%, ± 0.4%).
We expected that starting from the published, smoothed vectors would blur them. With every node trained nightly it costs 0.2% at most, so a run no longer keeps a second, unsmoothed copy.

**What failed.** At first every unchanged stale node was an anchor. On an unchanged graph that left no ordinary nodes, and the gate passed a partition whose ordinary nodes were damaged,
because there were none. Now at most one in three is. And new nodes were kept together only if most of their neighbours were new, which missed fraud rings, whose
accounts view more products as cover than they buy. The share is now a quarter.

## Lost state

Treating a blob that cannot be read as absent would make a task's result depend on the moment. So the coordinator audits the previous run, writes the lost blobs into the run's spec, and starts again.
Those shards' nodes then count as new or as changed, which the night already knows how to handle.
