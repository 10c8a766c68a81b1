# Reading the kept arcs once

## The problem

Between `route` and `train`, a usual night took 1.0 CPU µs and 41 bytes for each row of the window, and training started after eight barriers. The aims were 0.4, 10 and five.
[The last attempt](patching-the-partitions.md) guessed that one task for each partition, on a cut that lags by a night, would get there. **That guess was wrong about the CPU time, and the aims are missed again.**

A profile showed why. Reading the raw arcs once more costs only 26 ns a row, so there was little for fusion to save. About a third of the time wrote blobs, at 4.7 ns a byte, and over a quarter read them.
But half of the bytes were second copies of what only their own partition reads.

## The design

On a kept cut, `collect` patches the arcs and lets the nodes bid. `assign` unpacks and weighs only the nodes that leave. `pack` reads the raw arcs once, for the graph and for all that the exams need.
`revise`, `set_aside` and the adjacency between them are gone from such a night.

On a cluster, all that `pack` and `read_last_night` write for their own partition is a stash, which is made again from the kept arcs and from last night's run.
So the kept arcs are pinned until `publish` ends, even if the disks are full. They are 16 bytes a row, where the adjacency, the sums and the memory had pinned 21. A folder has one copy of everything anyway, and stashes nothing here, nor does `low_disk`.

## Each change by itself

These are the third night of `benchmarks chain --edges 30e6 --partitions 32 --on-workers`. Times are from profiles of six tasks a step, on a loaded machine, and each is good to about a fifth.

| Change | ns a row | Bytes a row |
|---|---|---|
| Bids from the raw arcs, in `collect`. The weights are found in `pack`, and no adjacency is written | `collect`, `revise`, `assign`, `pack` and `set_aside`: 578 to 486, with the next two | -5.5 |
| Reserved arcs are listed once, and the newest test edges are sought among those | About -5 | |
| The members' heads are renumbered once, and the anchors are chosen from counts by row | About -15 | |
| Last night's memory is stashed | | -11.4 |
| The holder's rows are cached, so that the twin makes their second copy | | -1.2 |
| The sums by day and the latest edges of nodes that stay are stashed | | -4.3 |
| One answer to a partition in place of three, and a member's flags travel with it | Each round of the stitch has one shuffle fewer to read | About -0.2 |

| All these steps, by `chain` | 2f57ed43 | Now | Aim |
|---|---|---|---|
| CPU µs a row, without the twin | 1.00 | 0.82 | 0.4 |
| ... of the twin | 0.27 | 0.28 | |
| Bytes a row, with the twin | 41.4 | 18.7 | 10 |
| Barriers up to training | 8 | 8 | 5 |

The twins were deleted afterwards. By arithmetic that takes away their time and 3.7 bytes, and adds 16.5 for the cache's second copy, which makes 31.5.
Times that count from their split's first would save about 2.5 of those.

These are single runs. "Now" also has the same day's cheaper hash of stashes, faster gathers and shorter keys. Three alternating runs at 48 M rows on an idle machine were given too little time, and none finished.

## The cut that lags

There must be a barrier between `collect` and `pack` in any case, since a hub's sample and a giant's slices are made by other holders. So a lagging cut would save two barriers, which are `price` and `assign`, and about 55 ns.
It saves only one while `census` runs beside `price`. Neither of the two reads from every store, and [on 192 machines](the-fleets-table.md) each took under 1% of the night.

We replayed 30 continued nights of `synth --lake --edges 6e5 --seed 7` in 16 partitions, in three ways.

| Bids | Prices | A partition's least and most work, over the mean | Arcs cut on the last night |
|---|---|---|---|
| From merged arcs, as before | Tonight's | .898 to 1.056 | .4543 |
| **From raw arcs** | **Tonight's** | .898 to 1.057 | .4542 |
| From raw arcs | Last night's | .877 to 1.092 | .4543 |

So last night's prices do on a calm lake. But they know nothing of a partition that has lost its nodes tonight, which today is filled at once. Nor do they stop a quarter of all arcs from following one community into one partition, which no task could hold.
These guards were thought through, and none was built:

| Guard | Why not |
|---|---|
| Check the loads beside `census`, and start again if they are uneven | The check is one of the two barriers. Among 8,192 partitions, some may be uneven on most nights |
| Quotas for each pair of partitions, from the shards' degrees | The shards count rows, and not distinct neighbours. At the full size a pair has about one new node a night, so a quota that is tight enough would turn many away |
| Publish each node's bids, and find tonight's prices from those beside `route` | **This is the one to try.** It keeps the balance of the old nodes. But it adds to the format and about 2 bytes a row, a changed node moves a night late, and new nodes still need a quota |

## What is left

| ns a row | Computing | Writing | Reading |
|---|---|---|---|
| `forward`, `assign` | 20 | 5 | 30 |
| `collect` | 100 | 80 | 40 |
| `pack` | 130 | 55 | 50 |
| `read_last_night` | 25 | 30 | 50 |
| `introduce`, `find_neighbours` | 15 | 35 | 20 |

These are rounded from the profiles, which run faster than `chain`. No kernel has more than 27 of these 690 ns. The arcs take 36 bytes each in memory, and packing, unpacking and merging them run at about 5 GB/s. Keeping tickets and repeats apart, which few arcs have, might save 25 ns.
Computing alone is near 0.3 µs, so 0.4 needs arcs that are not rewritten each night. An erasure forbids that on its own night, and a row's neighbours shift on every one.

Of the 18.7 bytes, about 5 are the shards' answers to the roll, which `forward`, `collect` and the twin each read, and 5 are what `introduce` tells. Both grow with the nodes and the halo, and not with what has changed.

A fresh `collect` peaks at 170 bytes a row of its shard, which is 0.9 GB at the size at which two were [killed](the-fleets-table.md) with 2.7. We did not find the rest.
A task's process keeps up to 2 GiB of freed memory from earlier tasks, which may be it.
