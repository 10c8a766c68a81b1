# Against the baseline and the peers

## At commit 07b7e65

Every time is from a quiet 32-core machine (AMD EPYC, no AVX-512), in three sittings. Markets have seed 101, which nothing was tuned on.

### Old against new

    python -m benchmarks nightly --edges 20e6 --seed 101 --cores 8
    python -m benchmarks nightly --edges 300e6 --seed 101

The commits took turns, embedded, each with its own locked dependencies. 2985486 is version 0.2. Every run is listed, in order.

| edges | commit | wall s | of which export | CPU s | largest process, GB | community | department | link | fine_link |
|---|---|---|---|---|---|---|---|---|---|
| 20e6 | a6b3292 | 32.4, 20.5, 20.9 | 3.6, 1.5, 2.0 | 177, 119, 120 | | .8915 | .9350 | **.6857** | **.5788** |
| | 07b7e65 | 19.2, 19.3, 20.2 | 2.8, 2.6, 2.7 | 109, 107, 113 | | .8855 | .9343 | .7101 | .5927 |
| 20e6 | 2985486 | 21.8, 17.8, 19.0 | 3.1, 2.2, 2.1 | 116, 97, 103 | 0.8 | .8856 | .9344 | .7102 | .5947 |
| | 07b7e65 | 22.0, 23.0, 21.2 | 3.1, 3.2, 3.0 | 123, 131, 118 | 0.8 | .8855 | .9343 | .7101 | .5927 |
| 300e6 | 2985486 | 93.4, 94.3, 93.7 | 12.0, 12.8, 12.7 | 2109, 2141, 2145 | 2.7 | .8955 | .9282 | .8374 | .5946 |
| | 07b7e65 | 152.6, 165.4, 160.1 | 23.0, 24.9, 23.2 | 2592, 2741, 2691 | 1.7 | **.8927** | .9265 | .8363 | **.5887** |

Bold scores are under today's floors. A commit gave one digest in all its runs on a graph.

- **At 300e6 we take 1.71 times as long as version 0.2, with 1.26 times the CPU, and miss two floors that it meets.** By the medians the stitch
  went from 25 to 65 s (767 to 1,197 CPU s), publishing from 3 to 13 s and the export from 13 to 23 s. Training fell from 560 to 406 CPU s.
  The cores were busy for 53% of the time, against 71%. The largest cause [has since been mended](a-watchdog-that-held-the-lock.md).
- At 20e6 we take 1.16 times as long as version 0.2, and 0.92 times as long as the baseline. The same commit differed by 14% between two sittings.
- Our gain over version 0.2 does not show on the market. It is recall in a large catalogue: .187 on 14 copies of Gowalla, where version 0.2 had .161.
- A wrong guess: `pack` lasts 25 to 41 s for 70 CPU s, so we suspected the disk. At 20e6 a home in memory changed nothing (19.4 s).
  The stages add up to more than the run, so their spans overlap, and a long one need not mean idle cores.

### The peers

[Quality](../docs/quality.md#beside-the-peers) has the tables and the commands. Gowalla and the market were run once. These are all the runs on 14 copies of Gowalla.
Those after a semicolon, and Cleora's with 8 and 12 iterations, are from a later sitting.

| System | wall s | CPU s | recall | with a prior |
|---|---|---|---|---|
| graphquilt | 15.8, 16.6, 17.3; 16.1, 16.5, 17.1 | 124, 139, 136; 138, 146, 143 | .1869 | |
| a6b3292 | 15.6, 14.7 | 125, 113 | .0487 | .1265 at 0.03, .1284 at 0.07 |
| PyTorch-BigGraph, 20 epochs | 192.1, 186.0 | 2223, 2205 | .1239, .1217 | .1449 at 0.5, .1426 at 1 |
| Cleora, 8 iterations | 26.7 | 207 | .0772 | .1209 at 0.07 |
| Cleora, 12 iterations | 34.6, 33.3 | 278, 268 | .0893 | .1462 at 0.07 |
| Cleora, 40 iterations | 75.2, 75.7 | 680, 686 | .0376 | .1192 at 0.07 |
| `implicit`, `alpha=840` | 86.5, 84.9 | 884, 846 | .1160 | |
| Spark, `alpha=840` | 517.3 | 7181 | .1199 | |

A prior adds so much of a target's log degree to PyTorch-BigGraph's dot product, or to the others' cosine. Without one, on Gowalla itself, the baseline
scores .0995, PyTorch-BigGraph .1100 and Cleora .0938.

We tuned the peers on a tenth of Gowalla's training edges, held out, and on 14 copies of that split. These are the recalls there, each with its best prior.

| Peer | Setting | On one copy | On 14 |
|---|---|---|---|
| PyTorch-BigGraph | 10, 20 and 40 epochs | .167, .171, .176 | .139, .148, not run |
| | 20 epochs with `lr=0.05` | .162 | |
| Cleora | 16, 40 and 80 iterations | .171, .175, .167 | .147, .111, not run |
| | 8, 12 and 24 iterations | | .118, .153, .128 |
| `implicit` | `alpha` of 60, 240 and 840 | .173 at 60 | .082, .090, .097 |
| | Five settings with more regularization, and `alpha` up to 3,000 | | .089 to .097 |

The tuning is light, and ours was not: our constants were chosen with Gowalla's test scores in view. PyTorch-BigGraph was still gaining at 40 epochs, for twice the work,
and on the copies its best prior was 0.25, by .003, which we learned too late to use. On Gowalla, the best priors were the largest that we tried. Spark was given `implicit`'s `alpha`.

## At commit c112156, against the baseline

[The baseline](baseline.md), a6b3292, and c112156 took turns on a quiet 32-core machine (AMD EPYC, no AVX-512), three
runs each, on the market of seed 7, which nothing was tuned on. Every run is listed, in order. Wall time is run plus
export, and RSS is that of the largest process.

    python benchmarks/nightly.py --edges 300e6 --seed 7 --workers 32 --stores 3
    python benchmarks/nightly.py --edges 20e6 --seed 7 --partitions 32 --workers 8 --stores 3 --cores 8
    python benchmarks/nightly.py --edges 20e6 --seed 7 --cores 8

| case | commit | run s | export s | wall s | all CPU s | tasks' CPU s | peak disk GB | peak RSS GB |
|---|---|---|---|---|---|---|---|---|
| 300e6, cluster | baseline | 228.4, 211.2, 208.2 | 31.6, 30.6, 31.4 | 260.0, 241.9, 239.6 | 5677, 5272, 5208 | 3978, 3799, 3726 | 25.05, 25.28, 25.28 | 1.14, 1.15, 1.15 |
| | c112156 | 152.7, 150.8, 147.0 | 27.7, 30.7, 27.4 | 180.3, 181.5, 174.4 | 3599, 3629, 3500 | 2475, 2510, 2428 | 27.46, 27.58, 27.70 | 1.65, 1.61, 1.62 |
| 20e6, cluster | baseline | 33.6, 29.3, 32.1 | 4.3, 3.6, 3.5 | 37.8, 32.9, 35.6 | 270, 238, 248 | 162, 146, 156 | 1.75, 1.64, 1.64 | .81, .86, .86 |
| | c112156 | 19.5, 18.3, 18.8 | 3.4, 3.1, 3.4 | 22.9, 21.4, 22.2 | 168, 155, 158 | 90, 81, 85 | 1.89, 1.92, 2.03 | .80, .82, .78 |
| 20e6, embedded | baseline | 39.3, 23.9, 26.0 | 2.4, 2.3, 3.0 | 41.7, 26.1, 29.0 | 259, 153, 160 | 247, 140, 147 | .62, .63, .61 | .80, .88, .86 |
| | c112156 | 16.4, 17.3, 17.2 | 2.2, 2.3, 2.3 | 18.6, 19.6, 19.4 | 101, 107, 101 | 91, 97, 90 | .88, .85, .82 | .86, .83, .89 |

By the medians, wall time fell by 25%, 38% and 33%, and in each case the slowest new run beat the baseline's fastest.
At 300e6 we paid with 9% more disk and 41% more memory in the largest process.

A commit gave the same digest in all its runs on a graph, embedded or not, so the large graph was scored once for each.

| edges | commit | community | department | link | fine_link | seam_link | seam_label |
|---|---|---|---|---|---|---|---|
| 300e6 | baseline | .9018 | .9266 | .8076 | .5916 | .5621 | .9491 |
| | c112156 | .9016 | .9301 | .8201 | .5898 | .5905 | .9495 |
| 20e6 | baseline | .8919 | .9345 | .6889 | .5774 | .4081 | .9353 |
| | c112156 | .8895 | .9317 | .6971 | .5800 | .4134 | .9124 |

All are over the floors. At 20e6, link rose, while community, department and above all seam_label fell.

An earlier comparison on such a machine (20e6, cluster, 8 cores) showed no clear gain: 9d9046b took 25.0, 29.7 and
27.9 s, and the baseline 29.1, 29.7 and 28.8 s. The baseline was slower this time, so compare only within one sitting.

### CPU for each edge misses its aim

We aim for an edge at 300e6 to cost at most 1.3 times what it does at 20e6. By the medians of the cluster runs:

| commit | all CPU at 20e6 | at 300e6 | ratio | tasks' CPU at 20e6 | at 300e6 | ratio |
|---|---|---|---|---|---|---|
| baseline | 12.7 µs | 17.6 µs | 1.39 | 8.0 µs | 12.7 µs | 1.59 |
| c112156 | 8.1 µs | 12.0 µs | **1.48** | 4.3 µs | 8.3 µs | **1.90** |

Both sizes got cheaper, the small one more so. The large runs fill all 32 cores and the small ones use 8, so the ratio
mixes growth with contention for the machine; we did not separate the two. At 300e6, training fell from 2270 to 1123
CPU seconds, but the index did not move (652, then 648). At 41 to 47 s, it is now the longest stage.
