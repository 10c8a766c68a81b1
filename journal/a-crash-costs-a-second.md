# A crash costs a second

**The problem.** A stress test found that a crash cost a night 3 to 6 s, the leader's death 10 to 12, and a stuttering store 1.4 to 1.7 times the night without it. A night of two minutes meets several of these.

**Where the time went.** A killed machine cost nothing beyond its work, since it refuses calls. A silent one cost three waits, partly in series:

| Who waited | For how long |
|---|---|
| Each reader and writer, for its store | 2 s, once in each process, the driver's too |
| The driver, before it raced a task | 1 s to 30 s |
| The winner of that race, for the loser | Until Dask dropped the worker: 3 s, and 15 s in a large fleet |

The leader's death cost its lease of 5 s. If its machine also led etcd, that election renewed the lease. Then every worker's process ended, imported Dask again and loaded the pipeline.

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts | Not built. A disk that syncs for a second, or a task of the lowest priority on a busy machine, would look dead |
| Hedge any request that is silent for 0.3 s | Not built. Every slow sync would leave a surplus copy |
| The driver tells running tasks whom to avoid | Not built. It needs a new route, and would be slower in a large fleet |
| **Ping the few nodes that hold a request up, and as many others** | Chosen. A node is *quiet* if it takes 0.2 s more than four times what half of them took. So a slow disk, a distant client and a starved process accuse nobody |
| **The driver pings the machines that have its tasks** | Chosen. A quiet one rests for 2 s, its tasks are raced, and no winner waits for it. Nothing that runs is stopped |
| Hear from Dask's scheduler of a lost worker | Needless, since its store refuses the next ping |
| A standby takes over when the leader's scheduler refuses it | Built, and replaced. It did nothing for a silent machine |
| **A standby asks the leader's supervisor five times a second** | Chosen. It must have answered in this term and then miss twice, while most of 16 other nodes answer. The fence makes a wrong verdict safe |
| **A worker keeps its process and its fork server from leader to leader** | Chosen. If its join or its leaving goes wrong, it still ends |

The first ping borrowed a second set of connections, which a test of probes caught. It now shares the request's own, whose transfers go on meanwhile.

## What it gained

`python -m benchmarks crashes`, with six workers and 4.8 M edges, three clusters at a time on 32 otherwise idle cores. Seconds from the first task to the command's end, in three alternating runs of c2e133e1 and 5079b3ef. Every digest was the same.

| Scene | Before | After |
|---|---|---|
| Calm | 10.4, 9.8, 10.9 | 10.1, 10.0, 10.9 |
| A machine is killed, and starts again | 11.1, 9.7, 10.4 | 10.5, 9.8, 10.4 |
| A machine is silent from halfway | 15.8, 16.0, 16.2 | 11.5, 11.1, 12.2 |
| A machine is off all night | 11.8, 11.2, 12.2 | 11.3, 11.0, 12.3 |
| Its store runs for a tenth of each second | 18.1, 16.1, 18.1 | 11.8, 11.9, 12.9 |
| Calm, on the third cluster | 11.2, 10.3, 10.7 | 10.3, 10.6, 11.1 |
| The leader's machine is killed | 18.9, 18.3, 19.5 | 14.9, 14.0, 13.5 |
| It is silent | 20.8, 20.0, 21.3 | 14.3, 14.3, 14.8 |

A silent machine costs 1.1 to 1.4 s, of which about 0.5 is its absence for half the night. The longest time in which no task began fell from 2.1 s to between 0.5 and 0.7.

The changes were not timed one by one. The pings decide the third and fifth rows, and the sentry with the warm workers the last two.

## Lost workers, and new ones

Tasks over a calm night's, on Dask, once each and on a busy machine. Every digest was the calm one.

| Lost | A fresh night: `reclaim.py` | The second of a lake: `spot --continued --workers 8 --edges 2e6` | The limit |
|---|---|---|---|
| A quarter | 1.02 late, 1.01 in the stitch | 1.19 in `collect`, 1.01 in the stitch, 0.99 late | 1.2 |
| A quarter, with notice | 1.00 late and in the stitch | 0.99 in the stitch | 1.05 |
| All | 1.06 late, 1.08 in the stitch | 1.17 in the stitch, 1.06 late | 1.3 |

The fresh night's late losses are of 2f57ed43, and those in its stitch of f61ecf16. The lake's are of shortly before 4c705689.

On Dask, new workers cost nothing more, 29 CPU seconds against 32, since every night there begins with empty disks. On a cluster of our own, a night of 1.8 M edges whose workers had all lost their cache took 23 CPU seconds against 20 and 21.

## Five crashes on 32 workers

That is the brief's hundred on 600, and the target is 1.3 times a calm night. `crashes --workers 32` ran on a busy machine of 32 cores, where calm nights differed by up to 1.7 times. Each ratio is to the mean of the calm nights beside it, and no fault changed a digest.

| Scene | Edges | Load | Seconds | Calm | Ratio | Longest time in which no task began, s |
|---|---|---|---|---|---|---|
| Killed, and started again | 12.8 M | 75 to 90 | 32 | 30, 24 | 1.20 | 0.6 |
| | 8 M | 140 to 180 | 36 | 26, 43 | 1.05 | 1.1 |
| | 8 M | 130 to 180 | 45 | 43, 30 | 1.23 | 1.5 |
| Silent for good, before | 12.8 M | 60 to 90 | 210 | 24 | **8.8** | 13.4 |
| Silent for good, after | 8 M | 100 to 125 | 93 | 34 | **2.7** | 4.9 |
| | 8 M | 110 to 150 | 90 | 30, 35 | **2.8** | 5.2 |

Scratch whose two holders were both silent was awaited for 15 s by its reader, and twice as long again by the driver, each time that it happened. Both now give it up once those machines miss a ping that most others answer, as they did for the cache.
The driver then looks for all else that only they had. If half are silent it may be we who are cut off, and the old patience holds.

## What stands in the way

- **Five machines that stay silent miss the target.** What is left is mostly work that is done again: 4,600 to 4,900 attempts against 3,200. Two of them had both copies of a part of last night's cache, and the loss of any part makes the night begin again and read all its input.
  Reading only that part's rows again would need the index to be made for some shards alone.
- Half a second is two ticks to grow suspicious and three for the ping. One lost packet takes 0.2 s, so it cannot be much shorter.
- A silent leader takes 2.7 s to be sure of. A killed one that also led etcd waits for etcd's election.
- A machine that returns wins or loses its races like any other, and the winner then waits up to 5 s for the loser.
- In a fleet of over 32, a second ping confirms each miss. The leader logs each alarm. Three nights without a fault raised none, on 32 cores with a load of 76. Crowded links have not been tried.
