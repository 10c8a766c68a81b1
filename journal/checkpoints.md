# Checkpoints

## The problem

Scratch is freed once it is read, so the loss of both copies of one late blob led back to `parse`. Under steady churn a night might never end.
A calm night may pay 5% for the cure. On 1 Gbit/s links that is about 10 of the 207 bytes that a continued night sent for each row.

## First guess: upload what is cheap and precious, in the background

A model replayed the receipts of a fresh night of 3 M edges. After each step it let a policy copy outputs to the home, out of a budget that grew with the work done, and then counted what a loss would repeat.
The cells are shares of the night's tasks, with a budget of 16 bytes a row.

| Policy | Bytes a row | All lost in `stitch-1` | Two partitions lost in `rank_targets` |
|---|---|---|---|
| None | 0 | 0.59 | 0.60 |
| The smallest first | 10.8 | 0.29 | 0.33 |
| Those that live longest | 9.1 | 0.40 | 0.44 |
| Work saved for each byte, times its life | 9.3 | 0.25 | 0.29 |
| All that is live, whenever it can be afforded | 11.0 | 0.55 | 0 |

None reached both targets, 0.3 and 0.2, so none was built. Nearly every step reads a shuffle, and one output that is left out pulls in all that came before it. Only a complete cut of the plan bounds the loss, and two of those need 26 bytes a row.

## The home takes the place of the second copy

So a checkpoint must not be a third copy. An output that is read beyond a checkpoint is written to its own worker and to the home, and to no peer. A worker sends as much as before, and holds less.
Reading, refilling and auditing were already there for precious blobs. One thing was new: with a single cached copy, a read must not wait 15 s for a silent worker, and now turns to the home once that is late.

deede146 could put the checkpoints after any steps, by the variable `GRAPHQUILT_CHECKPOINTS`, and c20eb833 removed that. These are from `python -m benchmarks spot`, with 12 workers on 32 quiet cores and a folder as the home.
A calm night has 890 tasks. Calm figures are medians of three, and each loss was run once.

| Checkpoints after | Calm s | CPU s | MB to the home | Peak MB on workers | Tasks: a quarter lost in `last_vote` | ... in `rank_targets` | All lost in `stitch-1` |
|---|---|---|---|---|---|---|---|
| Nothing | 6.5 | 30.4 | 0 | 264 | 895 | 1,426 | 1,550 |
| `pack`, `last_stitch` | 6.6 | 31.0 | 79 | 234 | 1,139 | 897 | 1,023 |
| **`collect`, `pack`, `last_stitch`** | 6.3 | 30.3 | 80 | 223 | 1,093 | 895 | 1,049 |
| ... and `settle_seeds`, `train` | 7.0 | 32.9 | 113 | 228 | 989 | 897 | 959 |
| ... and `train`, each `stitch` | 6.8 | 32.3 | 119 | 199 | 1,108 | 903 | 933 |
| Every step | 6.8 | 33.3 | 301 | 190 | 890 | 896 | 911 |

The 895 without checkpoints was luck: those three workers shared no blob. Times differ by about as much as repeats do. The nights that lost all their workers took 13 to 16 s under every policy, mostly waiting for new ones to load.

Three checkpoints won. The one after `collect` costs a megabyte, because the cache already holds the arcs. More would load the home with half as much again, or four times as much, to save a tenth of one troubled night.

## Not done

- A task writes its checkpointed outputs one after another. With a bucket that takes 40 ms for each, that is about 1% of production's task time, by arithmetic. No real bucket was measured.
- On bare machines a checkpoint is ordinary scratch, whose second copy is on a storage node anyway. Syncing it would double what those disks must sync, and the kernel writes it out within about 30 s.

## Scratch with one copy

It is gone. Its gain was mostly the halo's, which is now stashed and gathered again by a reader that misses it, so that nobody waits for a deaf worker.

## Step indexes, and short power cuts

Step indexes are now repaired with the rest. One miss has them all written again, since `write_manifest` reads a dozen, and found them lost one at a time with a growing pause between.

Calling a remake off was already there. It gained little while a remake began at `parse`. On a local cluster of eight, two machines were silent for 10 s in `stitch-1` and then restarted.
A night of 10 s took 30 s and redid 7 tasks. When their scratch was deleted as well, it took 28 s and redid 180 of 650. The machine was busy with other work.

## Churn

At first the repair kept its period of 3 s. On a machine with twice as many runnable processes as cores, one of two nights of `referee/churn.py 2.5` then did not end, and the other parsed 3.7 times.
A guest now repairs as soon as a worker goes. At 7c2bb2d0 ten nights of ten ended on 32 quiet cores, with 895 to 898 tasks. So did ten of ten on the busy machine, where one took 1,508 tasks and the others at most 906.

On Dask, a quarter of the workers that were silent for 10 s made a night of 8.3 s take 15.8 s if that came in `stitch-1`, and 20.9 s in `last_vote`.
