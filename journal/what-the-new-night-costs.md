# What the new night costs

The aim was a night at a third of e68a9a18's CPU time and bytes. **It takes 0.41 of the CPU time, and sends 0.75 of the bytes.** The hour met its target, the usual night did not, and the fresh night now just misses it.

| Over e68a9a18's | Target | Measured |
|---|---|---|
| The third night's CPU time | 0.35 | 0.41 |
| A fresh night's CPU time | 0.85 | 0.87 |
| An hour by `--incremental`, over the old night | 0.03 | 0.004 |
| The third night's bytes, where the workers are the stores | 0.3 | 0.75 |
| The third night's wall time on slow links | 0.35 | 0.80 |

The new version is 15145030 for the CPU time, and acd9ba1e for the rest. The two took turns, three times each, on an otherwise idle AMD EPYC of 32 virtual cores. Each had run a small lake beforehand, to compile its kernels, and no run was discarded.
A cell has the three runs in their order, with the median in bold. Ratios are of medians. Barriers, bytes with separate stores, and the mean of nights 2 to 31 were not measured this time.

## CPU time

The lake of 88 M rows and the commands are those of [the earlier measurement](#the-earlier-measurement).

| | e68a9a18 | New | Ratio |
|---|---|---|---|
| Fresh, CPU s | 1112, **954**, 948 | 850, **831**, 829 | 0.87 |
| Second, CPU s | 1025, 917, **948** | **400**, 394, 403 | 0.42 |
| Third, CPU s | 933, 839, **853** | **349**, 331, 352 | 0.41 |
| The hour, CPU s | 635, 599, **616** | **3.6**, 3.4, 3.7 | 0.006 |
| Fresh, wall s | 52.4, **44.9**, 44.6 | 41.8, 39.7, **40.0** | 0.89 |
| Second, wall s | **47.6**, 45.4, 48.2 | 29.8, 21.5, **22.6** | 0.47 |
| Third, wall s | 43.6, 37.3, **37.8** | **20.9**, 20.5, 21.8 | 0.55 |
| The hour, wall s | 31.7, 29.7, **30.8** | **3.6**, 3.4, 3.7 | 0.12 |
| The third night's own recall, in every run | .2315 | .2319 | 1.00 |

The host was busy during the first old run. The fresh night's three pairs give 0.76, 0.87 and 0.87, and the third night's 0.37, 0.39 and 0.41.

Before [the last changes](copies-and-fixed-costs.md), acd9ba1e gave 0.44 for the third night (368, **360** and 355 s against 855, 816 and **818**) and 0.83 for the fresh one (850, 800 and **817** against 1097, **981** and 926).
Those runs were at another time, and the old version itself differs by 3% to 4% between the two sets. So neither the gain nor the loss is much beyond the noise.

| Median CPU s | Index | Cut | Pack | Train | Stitch | Publish |
|---|---|---|---|---|---|---|
| Third, e68a9a18 | 135 | 19 | 69 | 31 | 422 | 146 |
| Third, new | 76 | 3 | 63 | 17 | 98 | 63 |
| Fresh, e68a9a18 | 361 | 37 | 64 | 59 | 262 | 134 |
| Fresh, new | 344 | 33 | 58 | 57 | 243 | 58 |

The third night takes 4.0 µs a row, where the old one took 9.7. That is 3.6 times the limit of 1.1 that is estimated below. The target needs 50 s less, and [the profile is flat](copies-and-fixed-costs.md#where-a-nights-cpu-time-goes).

## Bytes, and slow links

Both ran the new version's `benchmarks links --edges 6e6 --machines 16 --partitions 64 --held-from 2`. So the links were held to 125 Mbit/s on the third night alone.

| | e68a9a18 | New | Ratio |
|---|---|---|---|
| Third, wall s | 50.9, **44.4**, 42.2 | **35.3**, 34.0, 37.0 | 0.80 |
| Third, tasks' CPU s | 117, **106**, 101 | **67**, 66, 79 | 0.63 |
| Fresh, bytes an edge | **538**, 540, 537 | 596, 598, **597** | 1.11 |
| Second, bytes an edge | 422, 432, **425** | **355**, 361, 354 | 0.84 |
| Third, bytes an edge | 434, **421**, 410 | **317**, 317, 317 | 0.75 |
| Third, peak disk in bytes an edge | **400**, 398, 400 | **745**, 745, 738 | 1.86 |

**The disk's peak has nearly doubled,** with each version's default number of copies. A partition here has under 100,000 rows, so more arcs are cut than in production, and a task's fixed costs weigh more.

## The earlier measurement

All that follows is history. The night then took 0.64 of the CPU time, and sent about as many bytes as before. Twins have been removed since.

| Over e68a9a18's | Target | Measured |
|---|---|---|
| The third night's CPU time | 0.35 | 0.64 |
| A fresh night's CPU time | 0.85 | 0.95, with ranges that overlap |
| An hour by `--incremental`, over the old night | 0.03 | 0.004 |
| The third night's bytes, with separate stores | 0.3 | 1.05 |
| The second night's bytes, where the workers are the stores | 0.3 | 0.94, with ranges that overlap |
| The second night's wall time on slow links | 0.35 | 0.88, with ranges that overlap |
| Barriers, which were 21 | 15 | 19 |

The two versions took turns, three times each, on an otherwise idle AMD EPYC of 32 virtual cores. The kernels were compiled beforehand, and no run was discarded.
A cell has the three runs in their order, with the median in bold. Ratios are of medians.

### CPU time

The new version is dbb82d82. Both read one `synth --lake --edges 100e6 --night 3 --hour 1`, which e68a9a18 made, through `graphquilt run` in a new home on one machine.
The nights have `--window 26d` and the run ids 2026-01-01 to 2026-01-03, and 88 M rows each. The hour adds `--date 2026-01-04T01:00 --window 625h --incremental`.
CPU time is that of the command and all its children. The host's own count was 1% to 2% higher for both versions.

| | e68a9a18 | New | Ratio |
|---|---|---|---|
| Fresh, CPU s | 1031, **929**, 909 | 936, 861, **879** | 0.95 |
| Second, CPU s | 923, **874**, 842 | 604, 563, **566** | 0.65 |
| Third, CPU s | 843, **800**, 722 | 533, **510**, 477 | 0.64 |
| The hour, CPU s | 600, **570**, 541 | 3.6, **3.5**, 3.3 | 0.006 |
| Fresh, wall s | 47.5, **43.4**, 42.2 | 44.4, 41.2, **41.9** | 0.97 |
| Second, wall s | 40.2, 37.5, **38.0** | 29.8, **27.3**, 27.3 | 0.72 |
| Third, wall s | 37.8, **36.0**, 33.0 | 29.9, **26.9**, 26.2 | 0.75 |
| The hour, wall s | 32.2, **28.1**, 27.0 | 3.6, **3.5**, 3.3 | 0.12 |
| The third night's own recall, in every run | .2315 | .2369 | 1.02 |

| Median CPU s | Index | Cut | Pack | Train | Stitch | Publish |
|---|---|---|---|---|---|---|
| Third, e68a9a18 | 128 | 18 | 66 | 27 | 393 | 138 |
| Third, new | 86 | 14 | 71 | 20 | 218 | 78 |
| Fresh, e68a9a18 | 343 | 37 | 62 | 60 | 255 | 134 |
| Fresh, new | 353 | 33 | 61 | 58 | 272 | 70 |

**The limit** for the new night is about 1.1 µs a row. That adds three rough estimates: 0.55 [before training](patching-the-partitions.md), 0.35 for [training and the stitch](training-where-the-graph-changed.md), and 0.23 for [publishing](publishing-in-one-pass.md).
Only the last is counted from a core's peak rates, so the sum is more this design's floor than the hardware's. The old night's arithmetic gave 1.25.
The third night takes 5.8 µs with all 32 virtual cores busy, or five times the limit. The old one took 9.1.

### Bytes, and slow links

The new version is 641919b4. Both used the new version's benchmarks, on a lake of 10 M rows in 64 partitions. The two benchmarks ran at once, on 12 and 20 cores.

`benchmarks traffic --lake --edges 10e6 --partitions 64` has ten workers and four separate stores, so it has neither twins nor a kept halo.

| Bytes an edge | e68a9a18 | New | Ratio |
|---|---|---|---|
| Fresh, sent | **643**, 643, 647 | 791, **792**, 795 | 1.23 |
| Second, sent | **494**, 493, 494 | **526**, 521, 527 | 1.07 |
| Third, sent | 511, 504, **504** | **532**, 530, 532 | 1.05 |
| Third, put on stores | 203 | 295 | 1.45 |
| Third, read from stores | 291, **283**, 282 | **222**, 221, 223 | 0.78 |
| The home's peak on disk, by the third | 434, **433**, 433 | 743, 742, **743** | 1.71 |

The third night's requests fell from 34,400 to 19,900, and the CPU time of all processes from 24.0 µs an edge (23.6 to 26.3) to 16.8 (16.0 to 18.5).
**Reads fell, but puts and the disk grew by more,** on the fresh night too.
Each version had its default, which is now three copies of runs and uploads, and was two. That, and the stitch's memory in each run, are the likely causes. Neither was measured alone, so `copies = 2` should be tried next.

`benchmarks links --edges 10e6 --machines 16 --partitions 64` has a store on each worker, at 125 Mbit/s.
We gave each run 180 s, which **cut off all six third nights.** Twins and the kept halo first pay on that night, so their gain is not measured here.

| | e68a9a18 | New | Ratio |
|---|---|---|---|
| Fresh, wall s | 78.8, 76.6, **77.6** | **81.3**, 87.0, 79.6 | 1.05 |
| Second, wall s | **74.4**, 73.7, 75.4 | 55.6, 74.6, **65.6** | 0.88 |
| Fresh, bytes an edge | **481**, 481, 480 | 560, 577, **561** | 1.17 |
| Second, bytes an edge | 434, 423, **424** | 374, 435, **398** | 0.94 |

A partition here has only 155,000 rows, so more arcs are cut than in production, and a task's fixed costs weigh more. The mean of nights 2 to 31 was not measured.

### Barriers

`benchmarks chain --edges 10e6` ran once, on another machine, for the new version alone. A fresh night has 44 barriers and 352 bytes a row, and the third has 19 and 201.
The manual's figures, from 7a49ca97, were 44 and 304, and 21 and 207.
