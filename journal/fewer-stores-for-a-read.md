# Fewer stores for a read

**The problem.** On 200 machines of one core, a task's read of 512 blobs asked all 200 stores for two or three parts each. In a continued night of fc58339e a machine spent 17 s in its store,
11 s in its tasks' calls to storage, 30 s in the tunnels and 13 s in the kernel's threads. Its tasks also waited 22 s for reads and 18 s for puts. It sent 1.2 GB in 58,000 packets.

In a profile of those tasks, libcurl and the kernel below it had 38% of the calls to storage, writing the local copy 11%, sealing 13%, reading the local disk 6% and joining replies 5%.
So a request's Python is not the place to look. What counts is how many requests there are.

## The choice

Each blob has two holders. So a reader needs only a *vertex cover* of the graph whose nodes are stores and whose edges are blobs. It picks stores to spare, no two of which share a blob.

| The next store to spare | Stores asked: 512 blobs on 200; 256 on 200; 1,536 on 600 | The busiest store's bytes over the mean, of 512 on 200 |
|---|---|---|
| None, as before | 100% | 1.17 |
| Any, at random | 67%; 59%; 68% | 1.46 |
| One near the last | 64%; 50%; 63% | 1.70 |
| The one with fewest partners left | 59%; 52%; 57% | 1.55 |
| **The one with most partners that are needed already** | **59%; 50%; 58%** | **1.33** |

It takes 0.8 ms on 200 stores and 5 on 600. A fixed cover would leave all the work to 60% of the stores, so each reading starts at random.
Bytes are spread less evenly, so a reading of over 256 KB a store is made as before. So is one with four blobs or more for each store, where a cover spares under a quarter.
**The full size therefore gains nothing:** it has 14 blobs a store, and relies on the multiplexer.

## The store

- **Its threads are `SCHED_BATCH`.** A thread that woke took the core from the one that had the GIL, and then slept. With 64 requests at once, switches fell from 5 to 15 a request to 2.5 to 5, and gathers took a quarter less CPU time.
  Sections gained nothing. A request that meets a busy core may now wait for the end of a time slice.
- **A large part is not copied** into its chunk. Sending 8 MB took 12 ms in place of 25, which were mostly page faults.
- **A put's socket is corked.** That saves an eighth of its packets on loopback.

## Measured

One client read from one store process that stood for 200, with a connection for each. Each had a core of a busy machine. Cells are the CPU ms of both for one reading, in three alternating runs.

| Each part | fc58339e | Now | Requests | Packets |
|---|---|---|---|---|
| 300 bytes, of 512 blobs | 68, 83, 86 | 47, 57, 63 | 200 to 120 | 550 to 340 |
| 300 bytes, of 256 blobs | 83, 83, 74 | 33, 38, 44 | 200 to 100 | 520 to 250 |
| 20 rows of 68 bytes, of 512 tables | 189, 184, 157 | 86, 100, 100 | 200 to 121 | 670 to 390 |
| 400 such rows | 217, 222, 254 | 158, 171, 180 | 200 to 121 | 880 to 660 |

With 200 store processes, the cover alone took 20 rows from 247 ms to 177, and 400 from 317 to 255, in single runs. None of this was timed by itself on real machines.

## What failed, or was not built

| Idea | Measured | |
|---|---|---|
| Spare the stores that have lagged lately | In a model fed with each machine's real cost in windows of 3 s, a read took 0.87 to 0.90 s, against 0.86 with the cover alone and 1.07 with neither | The slowest store of a window costs 2.4 times the median, but that of the night only 1.65. **We had guessed** that the same few machines hold up every read |
| `mallopt` in the store | No gain, once the copy had gone | |
| One table of holders for each affinity | Kept, but `Ring.order` had only 2% of the calls to storage | |
| Second copies that make the graph bipartite, so that half the stores have everything at any size | Not built | It moves every cache's second copy |
| Asking no store for an empty part | Not built | A ref would need a bit for each section |
| A cheaper hash for scratch | Not built | SHA-256 had 4% of the calls to storage |

## What stands in the way

The tunnels take as much CPU time as our own code, and the kernel wrote 1.3 of the 1.4 GB that a machine stored in 170 s to its disk, although most was scratch. Only fewer bytes can lower those.
A read still ends with its slowest store. To ask the other holder sooner, a reader would have to leave the first request running, since to abandon it costs the slow store a handshake.
