# Copies, fixed costs, and the memory of `number`

Three things were wrong with [the new night](what-the-new-night-costs.md): it took 0.44 of the old CPU time and not 0.35, a task had been killed for want of memory, and [a fleet](the-fleets-table.md) stood idle for 16 s at its start.
No change here alters a stored byte. **The first aim is still missed, at 0.41.** All figures are from a Xeon with a load of 40 to 110, unless they are the fleet's.

## The task that was killed

We had guessed at hubs in `collect`. The fleet's samples of acd9ba1e say otherwise: memory rose by 1.2 GB in the fresh `number`, to 2.9 GB on the median machine and 3.0 on the fullest, and stayed there through `collect`.
A process keeps its heap for a minute, so the step after the largest gets the blame. The kill itself was in 24dd1696, whose `collect` was not measured again.

In a large graph a split hardly has a node twice, so a shard is sent more keys than it has rows. A small lake hides that. We cut one of 24 M rows into 858 splits and 4 shards, which gave 1.6 keys a row.

| Each added to the last | Peak of `number`, in bytes a row |
|---|---|
| Before. The layout allows 200 | 265 |
| A shuffle's sections go once they are copied. Keys are told apart a million at a time, and then dropped | 208 |
| The summaries stay packed until the keys have gone | 175 |

`collect` takes 160. With the gaps that they leave in the heap, the fresh night's steps together still reached 204 in one process, so `plan` keeps its 210.

## Where a night's CPU time goes

A timer sampled the task processes of a third night of 21 M rows. With 32 shards and partitions they took 64 s, and with 128 they took 117. The larger night of 88 M rows has 128, so about a quarter of it should be fixed costs and cut arcs.
No line has over 5%. Kernels are half of it, and reading, sealing, hashing and writing blobs a quarter.

| Change | Where it shows | CPU s before | After |
|---|---|---|---|
| The file with the thread's clocks stays open, and is not opened twice for each read and put | The clocks | 1.36, or 5.5 with 128 partitions | 0.29 |
| A large section is read with room after it, and unpacked where it lies | `Unpacker` | 1.18 | 0.28 |
| A gather asks for a part's rows in bands. In no order, each block of 1 MB had read the whole part again | `Lookup.gather` | 2.47 | 1.82 |
| The fork server imports two modules that each child used to | Imports, in 8 processes | 0.66 | 0 |
| Arrays are made fit for kernels without `np.require` | That | 0.36 | 0.12 |
| A put reads the disk's stamp once, and not up to four times | `put`, less the write itself | 0.48 | 0.45 |
| A small blob is joined without NumPy | `seal_sections` | 2.60 | 2.41 |
| **All** | | **64.0** | **59.0** |

These are one run each. The last two rows are within the noise, and 1.2 s of the whole came from writes that happened to be quicker.

| Not done | It would gain, by that profile | Why not |
|---|---|---|
| XXH3 for scratch, in place of SHA-256 | 1.5% | Blobs get other names, so it needs a new code version, and every home would read all its input once |
| Packing straight into the sealed blob | 1% | A second way to seal |
| Columns of bytes as views of what was read | 0.6% | Tasks write to their columns |
| Reading only the splits that have an erased node, on the night after `erase` | Half of that night | Only the cache knows which they are, so the plan would depend on a step. Not begun |

**What stands in the way.** A night writes 163 bytes a row, and reads most of them more than once. Each byte written is packed, copied, hashed twice and copied into new pages, for about 3 ns.
The kernels that are left were each tuned before: the pushes and descents are 5%, the exams 3%, the judges 2.5% and the survey 2%. To reach 0.35, steps must stop passing over the nodes that have not changed, which is [another design](what-the-shards-must-still-do.md).

## The 16 s, and a request

The coordinator's samples show that the fresh night's first task came after 8.8 s: 4.6 before the snapshot, mostly for the command's imports, 3.1 for the snapshot, and 1.1 for the leader.
Before the third night that machine was also printing the benchmark's last table and clearing the last run away, and the same snapshot took 6.9 s. So about a third of the 16 s came from running the nights back to back.
The leader took 2.5 s before its first schedule, in which it asked the stores about the cache twice. It now asks again only about blobs that it missed. That was not timed on a fleet.

| With eight stores on one machine, in CPU µs a request | The store | The client |
|---|---|---|
| Three sections of 4 KB | 260 to 290 | 165 to 210 |
| 300 rows from each of three tables | 660 to 770 | 410 to 460 |
| A put of 40 KB | 680 to 740 | 380 to 420 |

Half of a store's time for sections is Python's, in no one place. A reply of one TLS record now goes without the cork. A gather's indices are packed by runs alone: 34 µs for 44 with 900 of them, and with 60,000 in a sixth fewer bytes.
At these prices the fleet's stores would have needed about 1,000 CPU s, by a rough count of their requests and bytes. They took 3,500, so most of a request's cost there is the virtual machine's. The number of requests was not reduced.
