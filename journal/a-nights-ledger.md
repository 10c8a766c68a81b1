# A night's ledger

**The problem.** The new night sent 1.05 times the bytes of e68a9a18, took 0.88 of its time on slow links, and needed 1.71 times its disk. The aims were 0.3 and 0.35.
The full size must also fit 500 disks of 24 GB, which is 280 bytes an edge. **Both aims are still missed.**

All figures are single runs on a machine with a load of 40 to 160, and bytes are for each row of the window. Bytes repeat within 5%. Wall times do not.

## The ledger

We counted every output of 2f57ed43's third night, on a lake of 10 M rows in 64 partitions whose workers are the stores.

| Kind | One copy | Copies | Sent in puts |
|---|---|---|---|
| The published run, with its saved partitions | 43 | 3 | 85 |
| Scratch of the steps that keep something | 10 | 3, synced | 20 |
| Other scratch, and checkpoints | 85 | 2 | 85 |
| The cache | 19 | 2 | 5, and a twin made the rest |
| Stashes; the kept halo | 61; 33 | 1 | 0 |

Reads were 93 more. With separate stores a worker also fetched its own arcs five times a night, and the whole halo.
**The floor follows from the first row.** With separate stores three copies of the run are 129 bytes, and the whole aim is 151.

## Each change by itself

| Change | Gain |
|---|---|
| Only what is kept is precious | 10 bytes, by the ledger, and their syncs |
| Stashes for a partition's intermediate results, with separate stores too. Other steps changed meanwhile | With the last, `traffic` fell from 532 to 495 |
| A worker that is no store keeps its tasks' cache at hand, and their halo | 99 bytes. Reads of the cache fell from 84 to 9, and of the halo from 34 to 10 |
| The first task of a slot fetches the small inboxes of those that follow it | With 14 tasks in 2 slots and parts of 1,500 bytes, a pair of machines made 3 requests for 14, and took 10.1 CPU ms for 13.7 |
| A store reads up to 32 rows of a table without a map | 75 to 45 µs for a part of 12 rows |
| A reader chooses a store once for all the parts of one blob | 9.3 to 7.2 µs a part |
| A stash is hashed by XXH3 and not SHA-256 | 0.8 ns for each of 90 bytes, by arithmetic |
| Small reads of the last manifest, the cache's index and the snapshot's listing are made once for a machine | Not measured. At the full size 8,192 tasks would each have asked the same five stores several times in five steps |
| A task process keeps 32 connections for its puts, and not 4 | Not measured. Each partition has other holders, so most tasks began with a handshake |
| A queued task stays at home until waiting costs more than moving its data | In `links`, the tasks of the last round and of `publish` that ran elsewhere fell from 24 to 10 |
| The last halo goes when the stitch ends | 33 bytes off the peak |
| The last cache goes when it has been read, if the disks lack room for twelve more | 36 bytes off the peak, by the ledger. Otherwise it stays, since a night that fails would cost the next one its cache |
| A run that a reader held at publication is freed during the next night | The peak of `fleet rehearse` with `keep_runs = 1` fell from 531 to 419, with retention every 2 s for its short nights |

**Moving a task.** One machine's queued tasks were all moved at once, fetched their stashes through its one link, and were then raced, which fetched them again. A round of 1 s took 6.
A move is now priced by the bytes of the task's own inputs and its result, at the pace of the latest puts, and by what is already leaving that machine.

## What failed, and what was not built

| | Why |
|---|---|
| **Twins, now deleted** | A second `collect` on the other holder saved 12 bytes for 0.25 µs and a read from every store. That loses wherever a byte of a large put costs under 20 ns. On eight cores at 1 Gbit/s it would gain about 4%, by arithmetic |
| The first copies at hand were never written | A worker's disk is not listed in the catalog, so it refused them. The test's disk had no volume. Only counting bytes on a real cluster showed it |
| The cache's first copy on the worker, counted | It would save 23 more bytes with separate stores. But `verify` and the repairs would then depend on machines that may leave at any time |
| Published blobs at hand too | 35 bytes, for 43 more on the workers' disks for every kept run |
| One copy of the shuffles that are one step from the cache | 6 bytes, and every reader would wait for a lost machine's tasks to be done again |
| Stamps that runs share | 13 bytes. A run would no longer be whole by itself |
| Fetching and putting while the core computes | [Measured twice before](puts-in-the-background.md), with no gain. On slow links a core computes for an eighth of the night, so that is all that could be hidden |

## Where it stands

`traffic --lake --edges 10e6 --partitions 64` sent 379 bytes on the third night, where e68a9a18 sent 504. That is 0.75. Its peak disk rose from 743 to 794, because workers with room keep their copies.
`links` sent 287 while it still had twins, where 2f57ed43 sent 346. Its wall time was not measured on a quiet machine, and five runs along the way took 54 to 96 s.

**What stands in the way** on slow links is less the bytes than the steps that use few links. In the quietest run, of 47 s, the links needed 13 and the cores 6.
The four tasks of `parse` took 7 s, `compare_days` 8 beside other steps, `publish` 6 and one task of `inspect` 4. Most of those sizes do not grow with the graph.
On 24 M rows in 16 partitions the ledger has about 165 bytes, of which the run's copies are 84.

Around one night at a load of 90, repairs also copied a sixth of the older runs. Probably a store had been late for a moment. That was not looked into.

With two copies, one kept run and integer ids, the ledger's peak is about 255 bytes once the last cache and the halo have given way. No disk of that size was tried.
