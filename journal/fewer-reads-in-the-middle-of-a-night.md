# Fewer reads in the middle of a night

**The problem.** On 200 machines of one core, the steps from `price` to the first stitch took 43 s of a calm night's 176, and computed for a tenth of that.
A task's trace shows where: `read_last_night` read for 1.9 s of its 2.4, and `pack` for 0.9 of 2.5. A read that goes to every store costs 0.3 to 0.6 s there, however few rows it wants.
We call such a read a *round*. `python -m benchmarks chain --edges 6e6 --partitions 32 --shards 16 --on-workers --steps` now counts them, for each partition.

## What was done

No change alters a published bit. The figures are counts from that command, on the third night. None of them is a time on a fleet.

| Change | Rounds | Barriers | Bytes a row | What it costs |
|---|---|---|---|---|
| `introduce` tells each owner who asks for its nodes. `ask_owners` is gone, and the first stitch reads nothing of it | -1 | -1 | -2.1, and with the next two +0.6 | A sort of the enquiries in each shard |
| `find_neighbours` and `describe_ends` are one step, `meet` | -1 | | | A stitch that has lost its neighbours' stash describes the ends again too |
| The loose nodes' ties pass through their heads' shards, which add the addresses | -1 | | | `introduce` reads one more shuffle |
| A `Parcel` has several shuffles in one blob | | | | `meet` reads 48 parts, where the two steps read 157 |
| A node that moves carries its vector and its memory | -3 | | 0 | Those rows get a second copy. 2.7% of the nodes moved. If all did, their rows would cross the network twice, and not once |
| The shards send each partition its sample of the graph, with its members | -1 | | -0.6 | A part from each shard, where the gather had one from every second |

So these steps made 10.5 rounds, and make 3.5: `pack` reads its members and gathers its anchors, `introduce` has half as many tasks, and `meet` reads once.
A process also keeps the last manifest's outline and rotation, which every task had fetched from the same three stores.

A hub's arcs lodge with another partition than its owner, so a hub that moves is still gathered. None of that night's 66 hubs moved.

## What was not built

- **Last night's prices.** That would fold `assign` into `collect`, and spare two barriers and the single task `price`, which are about 4 s. But no published format has the prices, and no bit may depend on the cache.
  Prices from the loads alone would not fill a partition that has lost its nodes in one night, as the auction does.
- **The anchors with the answers.** `pack`'s second round would join `meet`'s. But `train` would then wait for `introduce`, which it now runs beside, so one round would cost a barrier.
- **`introduce` beside `pack`,** from what `assign` knows. `train` must still wait until all of last night has been read, and the stitch for `train`, so three barriers would remain of three.
- **`read_last_night` within `pack`.** It spares a wave of tasks. But `pack` is a checkpoint, so on Dask or Ray the memory, about 13 bytes an edge, would go to the bucket.
- **Narrower answers.** Last night's ranks as differences would save about half a byte an edge, by arithmetic.

**A wrong guess.** We meant to join the two gathers of `pack`. Their tables differ in width, and the second needs the first's handles. But which offers a partition draws depends only on its seed, so the shards can work that out.

## What stands in the way

Five barriers are left between `collect` and the first stitch, and each has a tail. `price` reads a million bids and takes 1.5 s, in which no other machine works. A smaller sample would balance the partitions less well.
