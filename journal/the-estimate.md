# The estimate

**Problem.** `graphquilt plan` had rates from an earlier pipeline, and its own list of the steps. For a fresh night of 4 B edges on 60 machines of
4 cores it said 219 s, and the run took 128 s. It priced the frame as one task, and knew nothing of the continued night, which is the usual one.

## What we built

The estimate now calls the real `plan` with a made-up snapshot, so the steps, their numbers of tasks and the exchanges that each reads are no longer
written twice. A step without a rate fails a test, and so does a rate without a step. The price is that the command loads the kernels, and compiles them on its first use.

A step's rate went from eleven columns to three, all for an edge: CPU time, bytes written and bytes fetched from other machines. These were the sources of the
first version. [The full size](#what-the-full-size-taught-us) changed some of them.

| Figure | Where it comes from |
|---|---|
| CPU time and bytes written | `status --json` of the first fresh and the first continued night at 4 B edges. The two steps of a small frame come from 300 M edges. `link` comes from 1.07 B edges, since at 4 B a few slow tasks more than doubled its total. |
| Bytes fetched, and held at the peak | Counted by output in one process at 80 M edges in 16 partitions, and scaled by what the same steps wrote at 4 B. A partition there has twice as many outside neighbours for an edge, to judge by the size of their list. The small steps of the frame are guesses. |
| A task's memory | The peak resident sizes in the same `status`, less an idle process. |
| 3.5 s to start and to publish, 0.05 s for an empty step | The same runs. |
| 30 µs a part, 0.4 ms of the coordinator a task, 5 s a crash | [Scratch on the workers](scratch-on-the-workers.md) and [the coordinator at full size](the-coordinator-at-full-size.md). |
| 10 s of a slot for a gigabyte moved, 0.3 ms for a request, and stragglers of 1.1 tasks | **Fitted**, by least squares on the stages of the first four runs below and three stages of an older run on 60 machines of one core. |

The first of the fitted constants has an independent check. In the trace of the 4 B run, the stores, the tunnels and the kernel used 8,300 core-seconds
while about 1,000 GB moved.

## What we tried and dropped

- **Fitting five constants to single steps.** The cost of a part went to zero and the stragglers to 0.25, because `pack`, `address` and `train` overlap, so
  that one is charged for another's time. With whole stages, the barrier went to zero in turn. So the part and the barrier are measured, and not fitted.
- **The larger of computing and moving**, as before. A machine's tasks start together, so they fetch together and then compute together. We now add the two.
  No measured run had a slow link, so this is reasoning, and it errs on the slow side.
- **Separate rates for nodes and for edges.** Every measured graph has 19 edges for a node, so nothing could tell them apart.
- **Factors for large tasks.** We had them for the cache. But at 4 B edges tasks are four to seven times as large as at 300 M, and took no more CPU time for an edge.

## Against the runs

Seconds are from the command's start to its end, and every run is a single one. The figures in bold are predictions: they were written down before the run was made.
The rest of the last column is fitted, as the next section describes.

| Edges | Machines and their cores | Night | Measured | The first version, bdeab8e | Now |
|---|---|---|---|---|---|
| 300 M | 60 of 4 | Fresh | 19.0, 16.5 | 19 | 19 |
| 1.07 B | 16 of 4 | Fresh | 123 | 118 | 115 |
| 4 B | 60 of 4 | Fresh | 128, 122, 125 | 125 | 129 |
| 4 B | 60 of 4 | Continued | 42, 41, 44 | 43 | 45 |
| 600 M | 60 of 4 | Fresh | 30 | 31 | 30 |
| 40 B | 250 of 4 | Fresh | 394 | **303** | 341 |
| 40 B | 250 of 4 | Continued, with three crashes | 165 | **118** | 141 |
| 4 B | 600 of 1 | Fresh | 403 | **86** | **84** |

The first version was fitted to the first run of each of the first four rows. It also predicted these figures for the full size. The disk and the memory are the growth on the
median machine, and the traffic is from the machines' own counters, with every header.

| | Fresh: predicted | Measured | Continued: predicted | Measured |
|---|---|---|---|---|
| A machine's disk at its peak, with both inputs, GB | **13.1** | 13.3 | **12.7** | 12.8 |
| A machine's memory, GiB | **6.4** | 7.1 | **6.4** | 6.7 |
| Traffic, TB | **10.2** | 12.5 | **3.5** | 4.1 |

**On 600 machines of one core the estimate was nearly five times too hopeful**, so the aim of 25% is missed there. That was one run, in which a machine lost its links, and
we cannot say how much of the time was the fault's, so we neither fitted it nor put it in the test.

Two more runs are left out of `benchmarks/runs.csv`. On 60 machines of one core, 300 M edges took 60 s where the estimate says 41, but that commit had an earlier cut and a trainer that
needed twice the CPU time. On one machine with twice as many busy processes as cores, 80 M edges with four workers took 82 s and then 28 s, where it says 62 and 23.

## What the full size taught us

**The prediction was 23% too hopeful for the fresh night, and 29% for the continued one**, which misses the aim of 25%. Four guesses were wrong.

- **Stragglers do not stay the same.** In the large steps the longest task took about 2.6 times the median on 240 slots, and 3.6 times on 1,000. The wait now grows with the logarithm of the
  number of tasks that run at once, as the largest of so many delays does.
- **Bytes for an edge still grow** after 4 B edges, by 5% to 10% in most steps and by a third in the votes. The rates now have the bytes of the full size, so they are a little high for smaller graphs.
- **The snapshot is not constant.** It took 0.8 s at 4 B edges and 5 s at 40 B.
- **A part costs more than 30 µs.** The full size has ten times as many for an edge, so it could be fitted at last.

We also raised an idle process from 0.4 to 0.5 GiB. Fitted again to all the calm runs that had their stages on record, with the full size given five times the weight, the constants are
9.6 s a gigabyte, 0.13 ms a request, 56 µs a part, and 0.2 tasks for each unit of the logarithm.

What remains is mostly in `parse`, the votes and `assign`, which took up to twice their estimate on the fresh night. Their slots spent 20% to 40% of the time idle at the barrier, behind a few
slow tasks. We did not find out why those were slow, and did not add a constant to hide it.
No calm continued night was run at full size, so the cost of a crash is still the figure from smaller clusters.

## Cut down to totals

The model above priced each of 40 steps, with a rate for each, four fitted constants and 460 lines. It was 23% out at full size, 20% out on slow links
and fivefold on 600 machines, and it repeated that last error without a word. Every new step also needed a rate that nobody had measured.

So we tried the least that could work: `edges × (2.8 µs + 4.7 µs) / cores + edges × 295 bytes / all the links`, plus 5 s. The 4.7 µs is what a fleet's cores
spend beyond their tasks, and is the only fitted number.

| Edges | Fleet | Measured, s | Totals, s |
|---|---|---|---|
| 1.07 B | 16 × 4 cores | 123 | 147 |
| 4 B | 60 × 4 | 122 to 129 | 146 |
| 40 B | 250 × 4 | 394 | 344 |
| 4 B | 60 × 4, 1 Gbit/s | 323 | 288 |
| 4 B | 600 × 1 | 425 | 57, with two warnings |

That is as good as the large model wherever either is any good, so the large one is gone (it is in commit 2985486). With it went the stages, the
incremental run, crashes, the export's time and "the fewest machines", which answered with fleets whose disks had never been measured.
The last two rows were not fitted to. All the runs are of earlier commits, before the search index and the stock engine, so this is a weak check:
add today's nights to `benchmarks/runs.csv` and fit the one constant again.

## Fitted to version 0.3

`benchmarks/runs.csv` now has only nights of this version; the rows above are in commit 7faf2d7. The tasks' 5.2 µs and the 345 bytes were read from the trace of the 4 B night
at 1 Gbit/s. The fleet's 5.3 µs was fitted, and is a compromise: that night alone says 4.0, and the one with fast links, on other machines, 8.7.

| Edges | Fleet | Measured, s | Estimate, s |
|---|---|---|---|
| 1 B | 15 × 4 cores, 1 Gbit/s | 297 | 366 |
| 4 B | 60 × 4, 1 Gbit/s | 342 | 366 |
| 4 B | 60 × 4 | 256 | 199 |
| 4 B | 600 × 1 | 678 | 78, with two warnings |

No row is a prediction. The warnings now begin beyond 60 machines and 4 B edges, because the full size has not run on this version.

The older rows have since [come back, with rows for one machine](bugs/e1-plan-on-one-machine.md).

## Fitted to version 0.6

The old constant priced 192 machines at a sixth of their time, and its disk assumed integer ids. The older rows are in a831d925's `benchmarks/runs.csv`. `plan` now fits three rates to `MEASURED` whenever it is called, for the fresh night and for the continued one:

| For each core | Fresh, s | Continued, s |
|---|---|---|
| A million edges to compute | 12.7 | 6.4 |
| As many to move, on a fleet | 1.8 | 3.9 |
| A pair of a partition and a machine, which make requests in every exchange | 0.49 | 0.42 |

The links' time is added by arithmetic, for 650 and 275 bytes an edge. No run here had a capped link.

| Edges | Fleet | Fresh, s: measured; fitted; fitted without this row | Continued |
|---|---|---|---|
| 88 M | 1 × 32 cores | 40; 40; 25 | 23; 23; 19 |
| 645 M | 8 × 2 | 761; 694; 639 | It stalled |
| 665 M | 12 × 2 | 463; 498; 540 | 358; 358; 255 |
| 1.3 B | 192 × 1 | 369; 356; 341 | 293; 293; 676 |
| 10.1 B | 250 × 2 | 792; 818; 839 | None was calm |

The last row came after the model was built, and its 839 was a prediction. **For continued nights there is no such test,** since three of them settle three rates exactly. Older versions' fresh nights on machines of four cores took about 0.6 of what it gives, so it warns beyond two.

| The target's fleets, for 40 B edges at 1 Gbit/s | Target | A continued night | A fresh one | Disk on each |
|---|---|---|---|---|
| 600 × 8 cores | 2 minutes | 11 | 16 | 63 GB |
| 50 × 4 | 20 minutes | 78 | 134 | 756 GB |

**Disk** is counted as if nothing gave way, and for a lake with UUIDs unless `--input-bytes` says otherwise.

| Bytes an edge | Took | `plan` |
|---|---|---|
| 192 machines, UUIDs, two runs | About 700 | 816 |
| 4 processes with room to spare, integer ids, `keep_runs = 1` | 542 | 558 |
| ... with `low_disk` | 443 | 458 |
| 12 machines with 438 free, likewise without `low_disk` | 368, so something gave way | 558 |
| 8 machines with 306 free | It stalled | 558 |

Our first constants came from a count of the outputs' sizes, and gave 524 and 404 for the second and third rows. They were raised to cover them. **Memory** now includes 1.5 GiB for the node itself, since real machines took that much beyond their tasks.
