# A night on 200 machines

**The questions for real machines.** One machine counts requests and bytes, but its nodes share cores and send over loopback. It cannot say:

1. Where do a task's process, a store and the driver spend their time when each of 200 machines has one core?
2. Does a calm night gain from leaving out the shares by speed, from two slots for a core, or from equal priorities for a task and its store?
3. How long does the third night take after the changes, beside f82213be on the same machines?

The tails [showed on 240 machines and not on 120](where-a-fleets-time-goes.md), so 200 are the fewest that answer these.

## The answer: 0.71 of the time, where the aim was 0.5

200 virtual machines of one core and 4 GiB worked, in ten zones. Four of two cores held the catalog, and one more gave the commands. Traffic passes through tunnels that use the machines' own cores.
The lake was that of `benchmarks fleet`: 1.33 B rows with UUIDs and times, 69 M nodes and 512 partitions. Settings were the defaults, but for `keep_runs = 2`.
f82213be ran four nights, and then 79715de3 ran the same ones on the same machines. So **each figure is of one run, and the versions did not alternate.** Each night began as the last had ended.

| Seconds | f82213be | 79715de3 | Ratio |
|---|---|---|---|
| Fresh | 306 | 238 | 0.78 |
| The second night | 197 | 153 | 0.78 |
| **The third** | **198** | **141** | **0.71** |
| The fourth | 199 | 135 | 0.68 |
| The fifth, while a machine is killed every 9 s, 20 in all | Not run | 169 | |

The killed machines were started again after 3 s, and their disks lost nothing. That night had the recall of a calm one of fc58339e, to all five digits, but its digest was compared with none.
Afterwards `verify` found three sound copies of all 242 GB. It had first failed for the copies on one machine, which the script had killed and not yet started.

| The third night | f82213be | 79715de3 | Target |
|---|---|---|---|
| Times the limit, which is 15.3 and 13.7 s | 13 | 10 | 2 |
| This plan's own work, spread evenly and with no wait, s | 67 | 56 | |
| Bytes sent for an edge | 261 | **278** | 150 |
| Before the first task, and after the last, s | 19.0 | 10.4 | 5 |
| From the 90% to the last machine, s | 52.5 | 31.7 | 15 |
| Tasks raced | 32 | 7 | |
| The median disk's peak, beyond the stored lake, GB | 3.7 | 3.8 | |
| Own recall | .194 | .195 | |
| Reads from all stores for each partition, by `benchmarks chain` at 8 M rows. The first is of fc58339e | 24.5 | 15.7 | 15 |
| Barriers, likewise | 19 | 18 | 13 |

**Every target is missed,** and the bytes grew. We did not find out which change sent them: `chain` counts only 2% more, and sees no requests.
[The fleet's table](the-fleets-table.md) says how the limit is counted, and how to read the columns.

### Where the time went, in f82213be

An outside test had measured 192 s for the same night, on other machines.

| phase | tasks | a task: median, 99% | half | 90% | all | computing | sending | kernel, other programs | control | disk | host | idle: reads | idle: puts | idle: else | idle: no task | why the last tenth were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| identify, parse | 304 | 1.3, 6.7 | 3.1 | 5.4 | 7.4 | 9 | 16 | 18 | 3 | 0 | 6 | 10 | 6 | 0 | 34 | more work 46%, its core was taken 35%, awaited puts 11% |
| survey_kept, check_stamps | 1026 | 0.9, 3.7 | 6.0 | 8.2 | 9.8 | 10 | 18 | 21 | 3 | 0 | 8 | 6 | 8 | 0 | 26 | awaited reads 29%, its core was taken 25%, got its work late 23%, awaited puts 11% |
| number | 256 | 3.0, 5.7 | 5.5 | 6.9 | 8.4 | 11 | 15 | 19 | 2 | 0 | 7 | 7 | 6 | 1 | 32 | its core was taken 46%, more work 19%, awaited reads 13%, got its work late 10% |
| recall, forward | 816 | 0.5, 3.5 | 4.7 | 5.4 | 7.2 | 4 | 20 | 20 | 3 | 0 | 7 | 19 | 3 | 0 | 25 | its core was taken 58%, more work 15%, got its work late 12% |
| collect | 512 | 2.5, 6.4 | 7.7 | 10.7 | 13.8 | 14 | 18 | 21 | 2 | 0 | 8 | 3 | 10 | 0 | 23 | its core was taken 38%, got its work late 29%, more work 12%, awaited reads 11% |
| pack, read_last_night | 1025 | 1.7, 6.2 | 12.1 | 15.6 | 19.4 | 11 | 24 | 18 | 2 | 0 | 6 | 10 | 2 | 0 | 26 | its core was taken 64%, got its work late 13%, more work 12% |
| train, introduce | 768 | 0.7, 2.0 | 6.6 | 8.0 | 10.1 | 9 | 13 | 15 | 2 | 0 | 5 | 1 | 8 | 0 | 46 | got its work late 82%, awaited reads 11% |
| describe_ends, find_neighbours | 1535 | 0.2, 1.9 | 6.3 | 8.6 | 9.5 | 7 | 13 | 14 | 3 | 0 | 5 | 4 | 2 | 0 | 53 | got its work late 55%, its core was taken 16%, more work 10% |
| stitch-1 | 513 | 1.3, 5.7 | 5.2 | 6.3 | 9.0 | 9 | 20 | 15 | 2 | 0 | 5 | 28 | 1 | 0 | 19 | its core was taken 55%, more work 26% |
| stitch-2 | 512 | 0.5, 2.8 | 2.1 | 4.0 | 9.8 | 13 | 15 | 16 | 2 | 0 | 5 | 6 | 2 | 1 | 39 | awaited reads 27%, more work 27%, got its work late 20%, its core was taken 18% |
| last_stitch | 512 | 5.7, 15.5 | 17.5 | 22.8 | 32.2 | 15 | 18 | 21 | 2 | 0 | 8 | 6 | 8 | 1 | 21 | awaited reads 32%, its core was taken 25%, awaited puts 19%, more work 12% |
| rank_targets | 512 | 0.4, 1.6 | 2.9 | 3.5 | 6.6 | 21 | 7 | 8 | 2 | 0 | 3 | 13 | 1 | 1 | 43 | got its work late 47%, more work 30%, its core was taken 15% |
| publish | 512 | 4.1, 10.5 | 13.1 | 16.0 | 21.6 | 10 | 21 | 22 | 2 | 0 | 9 | 4 | 12 | 0 | 19 | its core was taken 63%, awaited reads 10%, more work 10% |
| write_directory | 768 | 0.1, 2.7 | 3.5 | 4.1 | 6.6 | 4 | 19 | 21 | 3 | 0 | 7 | 3 | 11 | 0 | 32 | its core was taken 44%, more work 31%, awaited puts 12%, awaited reads 10% |
| write_manifest | 1 | 0.7, 0.7 | 0.0 | 0.0 | 2.6 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | too few tasks 100% |
| All 20 | 10090 | 0.9, 8.3 | 96.9 | 126.6 | 179.1 | 11 | 18 | 19 | 2 | 0 | 7 | 7 | 6 | 0 | 29 | its core was taken 32%, more work 16%, got its work late 15%, awaited reads 13% |

### Where it goes now

| phase | tasks | a task: median, 99% | half | 90% | all | computing | sending | kernel, other programs | control | disk | host | idle: reads | idle: puts | idle: else | idle: no task | why the last tenth were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| survey_kept, parse | 559 | 0.7, 6.4 | 3.4 | 4.7 | 6.5 | 21 | 13 | 18 | 3 | 0 | 6 | 9 | 7 | 1 | 23 | its core was taken 65%, more work 22% |
| number, check_stamps | 1026 | 0.8, 4.8 | 8.2 | 9.5 | 12.0 | 8 | 20 | 24 | 3 | 0 | 9 | 7 | 10 | 0 | 19 | its core was taken 42%, more work 26%, awaited reads 16% |
| forward, recall, route | 816 | 0.4, 3.0 | 3.1 | 4.4 | 5.7 | 7 | 19 | 21 | 3 | 0 | 7 | 10 | 5 | 0 | 28 | got its work late 26%, awaited reads 23%, its core was taken 19%, more work 18% |
| collect | 513 | 3.0, 8.0 | 8.6 | 10.6 | 13.5 | 14 | 20 | 23 | 2 | 0 | 9 | 5 | 12 | 1 | 13 | its core was taken 71% |
| pack, read_last_night | 1025 | 0.9, 3.2 | 5.7 | 7.1 | 7.9 | 22 | 19 | 18 | 3 | 0 | 7 | 5 | 2 | 1 | 23 | got its work late 26%, awaited reads 25%, its core was taken 24%, more work 17% |
| train, introduce | 763 | 0.9, 3.5 | 5.2 | 6.1 | 7.2 | 11 | 19 | 23 | 3 | 0 | 8 | 4 | 13 | 0 | 19 | its core was taken 41%, awaited reads 38%, got its work late 11% |
| stitch-1, meet | 1029 | 1.4, 8.4 | 12.8 | 15.7 | 20.5 | 10 | 18 | 19 | 2 | 0 | 7 | 15 | 2 | 0 | 25 | its core was taken 40%, awaited puts 18%, more work 16%, got its work late 13% |
| stitch-2 | 512 | 0.4, 3.0 | 1.6 | 3.1 | 9.3 | 16 | 12 | 14 | 2 | 0 | 4 | 8 | 3 | 0 | 40 | its core was taken 31%, more work 27%, awaited reads 21%, got its work late 13% |
| last_stitch | 513 | 3.8, 12.9 | 14.2 | 17.1 | 22.1 | 18 | 15 | 20 | 2 | 0 | 9 | 5 | 3 | 2 | 25 | its core was taken 47%, awaited reads 33%, more work 18% |
| write_queries, rank_targets | 1022 | 1.1, 3.6 | 7.3 | 8.2 | 8.6 | 18 | 22 | 22 | 2 | 0 | 9 | 5 | 11 | 0 | 10 | its core was taken 51%, awaited reads 28%, more work 16% |
| write_directory | 239 | 1.5, 3.6 | 2.8 | 3.4 | 3.5 | 3 | 18 | 22 | 2 | 0 | 7 | 19 | 3 | 0 | 26 | awaited reads 54%, its core was taken 22%, more work 18% |
| publish | 550 | 1.6, 4.8 | 5.7 | 7.0 | 8.5 | 12 | 19 | 23 | 2 | 0 | 11 | 3 | 3 | 2 | 22 | awaited puts 38%, awaited reads 21%, its core was taken 19%, got its work late 10% |
| inspect, hear_judges | 512 | 0.1, 1.2 | 1.1 | 1.2 | 1.7 | 3 | 20 | 16 | 3 | 0 | 4 | 15 | 0 | 0 | 38 | its core was taken 55%, more work 32%, got its work late 10% |
| All 18 | 9610 | 1.0, 7.0 | 80.2 | 98.8 | 130.5 | 14 | 18 | 21 | 2 | 0 | 8 | 8 | 6 | 1 | 22 | its core was taken 39%, awaited reads 18%, more work 17% |

## What each change gained

Real machines ran all the changes together. Each entry has its own change's counts, or its gain in a model or a replay, and none of those is a fleet's measurement.

| Part of the third night | Before, s | After, s | Entry |
|---|---|---|---|
| Up to `collect` | 46.6 | 37.7 | [Fewer waits before `collect`](fewer-waits-before-collect.md) |
| From `pack` to the first stitch | 48.0 | 35.6 | [Fewer reads](fewer-reads-in-the-middle-of-a-night.md), [one gather](one-gather-a-night.md) |
| The later stitches | 42.0 | 31.4 | [One gather](one-gather-a-night.md) |
| Scoring and publishing | 37.4 | 22.3 | [Publishing beside the score](publishing-beside-the-score.md) |

[Fewer stores for a read](fewer-stores-for-a-read.md), [puts in the background](puts-in-the-background.md) and [the driver's changes](where-the-tails-came-from.md) act on all four. The parts leave out the phases that have no row above.

## What was tried on real machines, and lost

These are single calm nights of fc58339e, one after another, on another 200 machines. Their kernels were built without AVX-512 by mistake, which doubled the computing. So they compare only with each other.

| | Seconds | Tasks raced |
|---|---|---|
| As it is | **224** | 40 |
| Tasks at their store's priority | 234 | 28 |
| No shares by speed, and no rests for slowness | 247 | 64 |

So the priorities and the shares stay. We had guessed that a task which is not starved by its own store would shorten the tail, but its readers then waited for that store instead: 11% of the time, for 9%.
Two slots for a core were not tried again. A profile on six workers made those six the last of several phases, so that night's tails told nothing.

## One machine

`day.py` ran both versions in turn, three times each, on 32 quiet cores. These are medians, with the ranges.

| | f82213be | 79715de3 | Target |
|---|---|---|---|
| The third night of 88 M rows, CPU µs a row | 4.02 (3.76 to 4.05) | 3.98 (3.96 to 4.18) | 3.4 |
| The same of 4 M rows | 5.12 (5.05 to 5.65) | **6.08** (5.96 to 6.10) | |
| A fresh night of 87 M rows, CPU s | 874 (837 to 995) | 819 (811 to 881) | |
| Own recall at 88 M | .2319 | **.2287** | |

So one machine gained nothing. An earlier commit, 8cf974ca, took 4.39 for 4.13, partly as it kept the keys' hashes in a folder too.
The small night lost 3.7 CPU seconds to [threads that spun](bugs/every-command-spun-a-thread-for-each-core.md), which is mended since.
The recall is 1.4% lower there, and 0.6% higher on the fleet. The changes for speed left the fleet's recalls as they were, to five digits, so the cause lies in 0.7's earlier fixes. It is not known.

## What stands in the way

- **The work itself is 56 s, or four times the limit.** Only 14 of them compute. The rest moves 278 bytes an edge, at 23 ns each, of which the kernel and the tunnels take 12.
  Many of those bytes are promised copies. But `collect` and `check_stamps` still write all arcs and stamps again, for 3% of change, and no design that writes only the change was built.
- **A third of the slots' time is spent at barriers.** A machine has two or three tasks of a step, a tenth of the machines are 1.4 times as slow as the median, and a step's slowest 1% take about three to nine times its median.
  Smaller tasks would even that out, but their requests grow with their square.
- **The stitch keeps three rounds.** [With two](one-gather-a-night.md), under half as many takeovers were found. `stitch-2` computes for half a second on each core, and holds the night for 9.
- **For 15% of the time a slot is idle while tasks are queued elsewhere.**
- **The two ends still take 10 s,** for imports, the snapshot, and about 80 calls to the catalog in a row.

The two fleets took 253 core-hours.
