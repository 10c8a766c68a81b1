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

## The steps

`identify` and `survey_kept` need nothing of tonight's rows, so they now run beside `parse`, while most of a fleet is idle. The roll is left by the night before, and
`number` answers it. The replans left the census for `approve`, so that `collect` waits for neither the dated checks nor their vectors.

On real machines a step that reads from every store took 4 to 10 s however little it computed. So those were counted, and joined:

| Before | Now |
|---|---|
| `call_roll`, `identify`, `renumber_kept` | `identify` |
| Four gathers of last night's vectors by each shard: two in `number`, `keep_frame`, `find_ends` | One, in `recall` |
| `note_owners`, `introduce`, `address` | `introduce`. `pack` names its members as it asks about its neighbours |
| `read_last_night` waited for the shards | A node's `Whereabouts` travel with its arcs, so training follows `pack` with no barrier |

## Each change by itself

These are CPU ns and bytes for each row of the window, from profiles of single tasks on lakes of 5 to 16 M rows. The machine was loaded, and equal runs differed by a fifth.

| Change | Before | After |
|---|---|---|
| A merge that only gives an order, and a `take` for each column | `collect` 265 | 290. **The sort had been only a seventh of it.** The rest was passes over 36 bytes an arc |
| One kernel that moves all the columns as it merges, with the next change | 290 | 181 |
| Unpacking eight values at a time with AVX-512, in ns a value | 0.8 to 2.0 | 0.2 to 0.7. Portable IR for it was no faster, and half as fast on AVX2, which keeps the loop |
| Joining narrow values before they are packed, and finding repeats by a mask | 1.2 to 2.8 | 0.7 to 1.5 |
| `pack` numbers the rows that stay, and not each arc | 25 in `number_rows` | 7 to 11 |
| `pack` is stashed on a kept cut | 12.4 bytes | 3.1 |
| A gather reads a few rows of each table without a map, in µs for a table | 100 to 150 | 11 to 60 |
| Hashing arcs in loops that are one hash deep, in ns an arc | 15 | 10. Skipping or unbranching the scalar loop's work gained nothing |
| Kernels for a split's counts by day, in ns a row that is read | 279 | 181 |

`revise` is not stashed as well, which would save 6 bytes. The stitch would then pin the kept arcs, and a full disk could no longer be relieved by giving up the cache.

## Keeping the halo

A night ends with each halo a copy of the rows that its nodes last showed. `last_stitch` leaves it as a *spare*: one copy, on the partition's home, which is swept with the
cache and never repaired. The next night each owner tells the shards which rows will be saved unchanged, and the shards add last night's rank to their answers. `vouch`
confirms that after training, since a second attempt trains every row. Only the other rows are gathered. That adds no barrier.

On the third night of a lake of 6 M rows in 32 partitions, the gather fell from 25.4 bytes a row to 3.8, and the answers grew by 1.5. It costs about 0.1 µs of computing,
and real machines paid 31 ns for each byte. In a folder or a bucket nothing would be saved, so it is done only where the workers are the stores.

One rotten spare at first made `cluster status` ask for more stores until the next night, so the leader's repairs now pass spares over. `verify` still reads them, since it promises every copy.

| Not chosen | Why |
|---|---|
| Gather a hash of each row, and look it up among the kept ones | It needs no numbers and no promise of the stitch. But a gather costs more for each row than for each byte, and this would be a whole one |
| The owners push the rows that a reader lacks | One more barrier |
| Two copies | The second would cost as much as the gather |

## Where it stands

These are single runs, with the two versions side by side on a machine with a load of 70 to 90. Nothing ran at 100 M rows. They include the other changes of the same day, which
added the stamps, training's memory and the folding of loose nodes to these stages. All stages together took 0.58 of e68a9a18's CPU on the third night, and 0.90 on the first.

| Index, frame, cut and pack, for each row of the window | Before | Now | Aim |
|---|---|---|---|
| CPU µs of the third night, by `status`, on 19 M rows. Before is e68a9a18 | 1.91 | 1.62 | 0.62 |
| ... on 12 M rows, one version after the other | 2.31 | 1.75 | |
| A fresh night, on 19 M rows; on 12 M | 3.60; 3.49 | 3.65; 3.87 | 3.06 |
| Bytes, by `chain --edges 12e6 --partitions 8 --on-workers`. Before is 24dd1696 | 110 | 84 | 16 |
| ... and of the halo's gather | 8.4 | 1.1 | |
| Barriers up to training | 11 | 8 | 5 |

**The aims are missed.** On a fresh night these stages have only won back what the stamps and the counts by day had added.

Of the 84 bytes, 7 are the stamps, and 12 the counts by day and other samples, which do not grow with the graph. Another 12 are the second copy of what `read_last_night`
recalls, and 6 that of `revise`. Twins could make both, if they covered scratch. The summaries, the identities and the outputs of `number` are 16.

The limit of this design is about 0.55 µs, from the kernels' own times:

| Part | ns a row |
|---|---|
| Reading, checking and unpacking the raw arcs: `survey_kept`, `forward`, `collect`, `revise`, `set_aside` | 100 |
| Signing them: 13 hashes for each arc, which older runs fix | 50 |
| Merging them, and writing them | 80 |
| Weights, bids, and writing the adjacency and the graph | 95 |
| Parsing the new rows | 75 |
| What is done for each node, at 17 rows a node | 150, guessed |

The rest is spread thin. In `number` no function has a tenth of the time, and each task costs about 5 ms whatever it does.

Every arc is still visited each night, since training needs them all, and most belong to nodes that have gained or lost one. To go much lower, the merge, the weights,
`assign` and `set_aside` must become one task. That needs the prices before tonight's bids, and so a cut that lags by a night, which was not tried. It would also save two barriers.
