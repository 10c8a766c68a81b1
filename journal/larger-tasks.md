# Larger tasks for a graph of middling size

**Problem.** At 300 M rows the faster trainer hardly showed in the stitch. That graph had 512 partitions of 31,000 nodes, so a round made 262,000 gathers of a few
hundred rows each. `gather_halo`, which does nothing else, took 81 CPU seconds, or 0.3 ms for each pair of partitions. Every partition also pays for its anchors,
its sample of 32,768 nodes and the exams' questions, however small it is. The size had been chosen when such a task took a few seconds, and it now takes 0.3.

We timed fresh nights of `synth --lake --edges 100e6` on an idle Zen 3 with 32 threads. Each cell has two runs, the second with six-bit negatives. The very first
run also met cold memory.

| Shards and partitions | CPU seconds | Wall seconds | Stitch, CPU s | Publishing, CPU s |
|---|---|---|---|---|
| 256 | 1,260, 1,167 | 57, 52 | 328, 301 | 138, 138 |
| 128 | 1,031, 1,015 | 47, 45 | 270, 240 | 91, 90 |
| 64 | 1,038, 1,001 | 47, 45 | 270, 257 | 87, 81 |

**Choice.** Once there are 128 tasks, they grow to 2.7 M rows before there are more. Graphs under 87 M rows or over 690 M keep their layout.

**The price** is that a fleet of over 128 cores cannot spread such a graph's index over all of them, and that a task needs more memory, within the same limit.

**Where it ended.** On the market of 300 M edges, whose ids are integers, one fresh night of each commit took 119 s and 2,955 CPU s at 6f955a3, and 84 s and 2,192 with all of today's changes.
That is .71 and .74, so **the aim of .6 is missed**. Training and the stitch went from 1,866 CPU s to 836. The index, which now keeps the arcs for the next night, went from 610 to 871.

## The partitions went back, on a branch that was never merged

In 128 partitions that market's `seam_label` was .883, under its floor of .920. In 512 it was .944. We had timed the larger tasks, and had not scored them.
So partitions have 680,000 rows again, up to 512 of them, and only the shards stay larger. That gives back some of the gain in the first table. We did not try 256.

We looked for that time in the gathers, since a task maps each table of a folder anew. These are CPU µs for 400 rows of one table of 31,000, in three alternating runs on a busy Xeon.

| | µs for each pair of partitions |
|---|---|
| A new map for each gather, as now | 79, 74, 71 |
| ... with `MAP_POPULATE` | 73, 76, 74 |
| Maps kept from task to task, as a store keeps them | 55, 48, 56 |

By arithmetic, kept maps would save 1% of a night of 300 M rows. They would also hold deleted scratch on the disk, so they were not built.
