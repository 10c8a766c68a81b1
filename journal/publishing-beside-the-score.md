# Publishing beside the score

**The problem.** On 200 machines of one core, what follows the last round took 31 s of a calm night's 176. It was a chain of six waits for all machines.
These are the traces of another calm night of fc58339e, with 512 partitions and 256 shards. Its kernels were built for AVX2, so it computed for twice as long.

| Step | Began, in s after the last round | Half had ended | All | A task's seconds | What the traces showed |
|---|---|---|---|---|---|
| `pose_questions` | 3.2 | | 4.5 | 1.3 | Seven reads from all stores, of which one needs a vector |
| `rank_targets` | 5.7 | 10.2 | 16.7 | 2.2 | A machine's first task read for 1.4 s, and its later ones for 0.03. All 200 fetch the questions from two stores |
| `score` | 16.8 | | 17.7 | 0.9 | |
| `publish` | 17.9 | 30.4 | 43.8 | 6.9 | Likewise the judges: 1.3 s against 0.5 |
| `write_directory` | 44.0 | 46.3 | 50.6 | 1.8 | It waits for `publish` only to learn the rows |
| `inspect` | 45.3 | | 50.8 | 3.0 at most | Eight tasks gather 36 MB each |
| `write_manifest` | 53.1 | | 54.2 | 1.1 | |

Spread evenly, the tasks would take 26 s of those 54. So the machines mostly waited.

## What was chosen

All that is large depends on the ranking only through the order of a part's rows, since a cell holds nodes of similar bias. The cells are now made in `rank_targets`, by the *usual* ranking, from which the fit starts.
The directory and the queries then need no score. They have the fewest barriers ahead, so they fill the tail of `rank_targets`, the wait for the score, and the tail of `publish`.

**The new plan has not been timed on a fleet.** The seconds below replay the traced tasks of two nights, each on its home machine, with no moves and no races. For the old plan that gives 55 and 59 s, where 54 and 55 were measured.
The replay assumes that the cells are 12% of `publish` and the queries 33%, that a first read of slices takes 0.15 s, and that posing takes 0.5 s.

| Change, on top of those above it | Replayed seconds | Measured on one machine |
|---|---|---|
| None | 54.6, 59.0 | |
| Rows before the score, so the directory follows `rank_targets` | 51.9, 56.5 | 2.3 more bytes a node, for the order |
| `write_queries` is a step | 49.9, 51.4 | A partition's vectors are read once more: 15 ms, of the 900 that its three tasks take |
| `draft_questions` runs beside the last round. Questions and judges are written in 16 slices | 42.4, 46.8 | Two more steps. A task of `pose_questions` has one read from all stores |

Three small changes are in neither column. 64 shards inspect, in place of 8. Other shards hear the judges. `publish` tries the judges while its part is being stored.
In `benchmarks chain --edges 3e6 --partitions 16`, these steps sent 64.6 bytes a row, and now send 65.4. The three nights' recalls and the pinned digests are as they were.

**One machine pays for it.** The stage `publish` of a third night of 88 M rows took 71 CPU seconds, against 64 at f82213be (`referee/day.py`, medians of three). That is 0.08 µs a row, or 2% of the night, and thrice what we had guessed from a profile.
On a fresh night of 11 M rows, all the rise was in the three steps that each partition now has. They read its vectors three times, and its members twice.

**A part's order may differ from before,** where the fit leaves the usual ranking, or where the turn would have moved a node to another cell. No vector, bias or score does. A cell's highest biases are still of the fitted ranking.
This is the share of the exact top 20 that lay in the best 32 of about 540 cells, on a lake of 5 M rows whose usual temperature was .105:

| The fit were | Cells made by that fit | Cells made by the usual ranking |
|---|---|---|
| .001 | .974 | .979 |
| .06 | .971 | .995 |
| .17 | .9985 | .9998 |

The queries lie in the space of `publish`, since a store of 0.6 opens no other to readers. The directory can now be complete before any vector is, so a run that gave up its draft looks at the receipts of all three steps.

## What was not built

- **Publishing with last night's ranking** would spare one more barrier. A fresh night would need the old plan too, and a bias that had begun to do harm would be weakened a night late.
- **Guessing the ranking, and publishing again if the fit differs,** costs the whole end on every night that it does.
- **Another affinity for single tasks.** Their outputs are read one after another, so other stores would be as busy. Only the questions (1.2 MB) and the judges (0.6 MB) were both large and read by all.
- **Joining the two gathers of the queries.** The first finds the rows that the second reads.
- **Keeping last night's directory.** Rows, base biases and popularity all change every night. Only the signatures could stay, and they are a fifth of it.

We first made the directory wait for the score, so that it would queue behind `publish`. That went once calls had ranks.

## What grew with the square of the partitions

CPU time at 8,192 partitions and 4,096 shards, on made-up results, with both versions in turn on one busy machine.

| | f82213be | Now | How |
|---|---|---|---|
| `total(inspected)`, in `write_manifest` | 23.1 s | 0.07 s | A shard reports only the partitions that it has probed, as facts |
| `total(proposals)`, in each task | 182 ms | 20 ms | Plain values are added column by column, and validated once |
| A step index of one output, in each process | 122 ms | 15 ms | It stays in columns |
| ... of three outputs; of facts | 202; 166 ms | 46; 44 ms | |
| The layout of 42 B edges with listed nodes | 16,384 by 8,192 | 10,240 by 8,192 | Beyond 8,192, partitions double in four steps |

By arithmetic, the last leaves a shuffle 62% of its parts, and a gather 39%. It costs a new cut whenever such a graph has grown by a quarter at most, and not only when it has doubled. No night of that size was run.

## What stands in the way

- **The published run is most of the bytes:** 313 for each node in its part, and 73 in the directory, in three copies. The formats and the copies stay.
- **112 of 200 machines have three partitions, and some are slow.** That is most of the replay's 42 s against 26. It depends on the moves, which the queries and the directory now make cheap.
- **After `publish` come 1.4 s of `hear_judges` and 1.1 s of `write_manifest`.** The latter reads eleven step indexes, seven documents and three sets of small blobs, one after another.
