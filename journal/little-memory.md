# A run with little memory

**Problem.** By arithmetic, one large machine could do production's night, but its scratch would not fit in memory. We wanted a run whose memory is
held to a quarter of its peak disk to take at most 1.25 times as long as with plenty, and to read from the disk in proportion to its data.

**Outcome.** At 300 M edges a fresh night misses that: it took 1.46 times as long with `low_memory`, and without it the stitch thrashed. A continued night met it, at 1.12.
At 1.5 B edges a quarter was enough, and the run read 1.8 bytes for each that it stored, but we have no sound time with plenty to set beside it.

## How we measured

`python -m benchmarks memory`, in a control group (version 1, no swap) whose limit holds both the processes and the page cache. The graphs are
`synth --edges 300e6 --seed 23`, its `--night 1`, and `synth --edges 1.5e9 --seed 23 --hub-share 0.02`. Each has a hub of 30 M edges.

The machine was virtual, with 32 Ice Lake cores and a disk that read 585 MB/s and wrote 413. **Every figure is of one run, on a machine that other work shared.**
The runs of 300 M edges went up to five at a time, on separate cores and one disk. Four fresh ones with plenty of memory took from 528 to 577 s, but at another hour the same step took 1.8 times the CPU. So trust the bytes more than the ratios.
The bytes are the run's own. Every run of this version that ended was verified, and gave the same digest as the others on its graph.

*Before* is 06aeb96, which also had one vote fewer. *Halfway* is 7faf2d7, and *now* is 6f39714.

## 300 M edges on 4 cores

A fresh night stores 33 GB in all, and has 8.9 GB on the disk at its peak. A continued one stores 35 GB, and peaks at 17.0 with last night's run.

| Night | Code | Memory, GB | Of the peak disk | Seconds | Against plenty | Read, GB |
|---|---|---|---|---|---|---|
| Fresh | Now | Plenty | | 528 | | 1.4 |
| | Before | 3.3 | .37 | Stopped at 895, in `publish` | | 148 by then |
| | Halfway | 3.3 | .37 | Stopped at 868, while *before* was filling the disk's queue | | |
| | Now | 3.3 | .37 | 699 | **1.33** | 54 |
| | Halfway | Plenty | | 577 | | 0.2 |
| | Halfway | 2.3 | .26 | Stopped, after 156 of the stitch's 2,048 tasks | | **74 in those tasks** |
| | Halfway, `low_memory` | 2.3 | .26 | 842 | **1.46** | 106 |
| Continued | Now | Plenty | | 603 | | 1.4 |
| | Now | 3.3 | .19 | 675 | **1.12** | 66 |

The run that took 1.33 times as long also spent 24% more CPU time, much of it in user code, while the continued one spent 1% more. So part of that is the machine's noise.
With `low_memory` the kernel killed one process, and the run went on. *Before* never reached its continued night.

On two cores and 4 GiB, the fresh night took 1,387 s and read 41 GB.

## 1.5 B edges on 10 cores

This was the most that the disk could take: 79,247,376 nodes, 7 GB of input and 47.5 GB at the peak. It was a fresh night with `partitions = 1024`, twice the default, so that tasks leave more to the page cache.

| Memory | Seconds | CPU s | Stored | Read | Its own Recall@20 | ... of the most popular |
|---|---|---|---|---|---|---|
| 11.1 GB, or .23 of the peak disk | 1,486 | 12,267 | 176 GB | 324 GB | .253 | .028 |

It was published and verified. At 300 M edges the recall was .263. The processes held up to 5.9 GB, and the stitch's vectors are 5.4, so this was near the cliff below:
the first round read 40 GB, and the others 22 each.

The cores were busy for 83% of the run, against 94% with plenty at 300 M edges. We began the same run with plenty, and stopped it in the first round of the stitch.
The machine was busier by then, and it was the *slower* of the two: `train`, which reads nothing from the disk, took 2,637 CPU s against 1,436.

## What read the disk, and what we did

| Cause | Remedy | Evidence |
|---|---|---|
| For a short, dense range of a table, a map reads megabytes around it | Read the range exactly | At 3.3 GB, a task of `publish` waited 2.1 s for its reads before, and takes 0.22 s in all now |
| Each partition gathered last night's vectors from all the shards | Each shard sends its own, as a shuffle | That step reads 2.2 GB, which is the vectors once. We have no figure for the old way |
| Linux reads far ahead in each file of a shuffle, and evicts that before it is wanted | Read ahead by blocks of 256 KiB, starting four parts early | Starting early took the reading of `number` and `collect` from 67 s to 16 |
| An evicted table comes back in small pages, and every task that maps it pays for each | Ask for huge pages, when a gather would read nearly every block anyway | A round of the stitch spent 69 to 73 s in the kernel, and now 15 to 19. With plenty it is 10 to 13 |
| Every task of the stitch touches every page of every partition's vectors | None is needed while they fit: 68 bytes a node. Otherwise `low_memory` | See below |

What remains is that a task waits for its own input, such as the arcs that each vote reads again. Hiding that needs more tasks than cores, and so more memory. We did not try it.

## Why `low_memory` is a setting

The stitch's vectors are an eighth of the peak disk, so on a large graph a quarter holds them. At 300 M edges it does not, because the processes take 1.2 GB on two cores and 1.65 on four,
and the vectors need 1.08. **That is a cliff.** With a page cache of 1.0 GB, each task read 500 MB. With 1.6 GB, it read 8.

With `low_memory`, each partition writes out the rows that the others would gather, and a task reads 27 MB even with a cache of 0.5 GB.

- **It is not the one way**, since it writes 8.9 GB in each of the four rounds. That doubles the bytes stored, to 69 GB, and the peak disk, to 17.1. On a cluster they would also cross the network twice.
- **It is not automatic**, since the plan follows from the recorded settings alone, and a run may be resumed on another machine.
- **It stays**, since without it the stitch would have read about 970 GB, by arithmetic, against 62.

## What lost

Commit d11dbcf has the other advice and the kept maps. Here one process gathers 500 rows from each of 512 tables of 2.1 MB, through a new map of each:

| The tables | First pass, s | Later passes, s |
|---|---|---|
| Just written | .02 | .03 to .04 |
| Evicted, with no advice | 2.2 | .21 to .41 |
| ... `MADV_RANDOM` | 19.3 | .17 to .18 |
| ... `MADV_SEQUENTIAL` | 1.8 | .20 to .22 |
| ... **`MADV_HUGEPAGE`** | **1.7** | **.02 to .04** |

We had once tried huge pages and dropped them, which was wrong. The figures of that trial are lost, as are those of keeping a task process's maps.
Kept maps would also hold on to the disk space of deleted scratch.

**Giving the heap back every 10 s or every 60 s makes no difference that we could measure.** Side by side, with plenty of memory, they took 2,046 and 2,099 CPU s, of which
the tasks spent 135 and 139 in the kernel. The processes held 1.50 and 1.60 GB on average. Our guess that ten seconds cost a tenth of the CPU was wrong at this size. It stays at 60.
