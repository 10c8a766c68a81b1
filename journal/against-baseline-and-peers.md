# Against the baseline and the peers

## Against the baseline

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

## Against the peers

    python benchmarks/versus_peers.py --peers-python .benchmarks/peers/bin/python --edges 20e6 --cores 8

Commit c112156, embedded, against PyTorch-BigGraph 1.0.0 and Cleora 3.2.1 (16 iterations): one after another on the
same 8 cores, from Parquet in to Parquet out. This was **not** the quiet machine, nor the graph of seed 7, but a
32-core Xeon shared with other work, and the market that we develop on. Nothing kept that work off our 8 cores.

| round | system | load | wall s | CPU s | community | department | link | fine_link |
|---|---|---|---|---|---|---|---|---|
| 1 | graphquilt | 3 | 13.3 | 70.5 | .8902 | .9305 | .6986 | .5829 |
| 2 | graphquilt | 23 | 14.5 | 74.8 | .8902 | .9305 | .6986 | .5829 |
| 3 | graphquilt | 18 | 15.7 | 78.0 | .8902 | .9305 | .6986 | .5829 |
| 1 | PyTorch-BigGraph | 4 to 45 | 228.3 | 1298 | .8949 | .9290 | .6873 | .5169 |
| 2 | PyTorch-BigGraph | 15 to 21 | 214.3 | 1292 | .8930 | .9282 | .6887 | .5196 |
| 3 | PyTorch-BigGraph | 21 to 31 | 199.8 | 1157 | .8939 | .9282 | .6889 | .5181 |
| 1 | Cleora | 28 to 42 | 94.6 | 343 | .8940 | .9213 | .6776 | .5695 |
| 2 | Cleora | 13 to 18 | 78.4 | 278 | .8940 | .9213 | .6776 | .5695 |
| 3 | Cleora | 14 to 22 | 98.0 | 372 | .8940 | .9213 | .6776 | .5695 |

Load is the machine's one-minute average, roughly matched to each run. The peers met a busier machine than we did,
most of all in round 1, so the fairer ratio sets our worst run against their best: 12.7 times less wall time and 14.8
times less CPU than PyTorch-BigGraph, and 5.0 and 3.6 times less than Cleora. We lead on department, link and
fine_link. **Both peers beat us on community**, by about .004.
