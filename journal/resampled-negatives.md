# Resampled negatives, and a pull in bytes

## The problem

Training and the stitch were over half of a night's CPU time. One partition of production's size (264,000 nodes and 9 M arcs, from
`synth --edges 40e6`) took 7.6 s over its five tasks: 3.0 s in the push, 1.1 in sums over neighbours, 0.6 in the step, about 1 in kernels that
prepare batches, and 1.5 outside any kernel. All times are CPU times on a busy AMD Zen 5, where load alone moves them by a third.

The push could not be made faster. In the cache it takes 0.67 ns for a pair of a node and a negative, and its four products of bytes alone need two cycles.
So it had to get fewer pairs, and simply drawing fewer had already failed the market's floor.

## Which negatives to keep

We first measured the squared error of a node's push, in thousandths, against one from 24 times the negatives. These are real batches of the last round.

| | Words | Market | Synth | Gowalla-14 |
|---|---|---|---|---|
| 1,536 drawn | 10.3 | 7.2 | 5.9 | 11.0 |
| A third as many | 27.3 | 16.8 | 14.7 | 23.9 |
| ... stratified, by ordering the pools by similarity | 26.3 | 15.9 | 13.9 | 21.3 |
| 1,536 drawn, and a third kept by what they matter to 64 probes | 12.6 | 10.2 | 8.2 | 19.2 |

Stratifying gains too little. Resampling was built (279691da), and the market passed. **Gowalla-14 did not.** Each row is one run with seed 0, and seeds differ by .001.

| Epochs alone | Share kept: alone, early rounds, last round | Gowalla-14 recall | Market community |
|---|---|---|---|
| 11 | All | .1876 | .8872 |
| 6 | All | .1889 | |
| 6 | .3, .25, .4 | **.1813** | .8860 |
| 6 | .3, .25, .25 | | **.8844** |
| 6 | .33, .33, .4, with a least importance from here on (39e5095d) | .1840 | |
| 6 | .33, .33, all | .1869 | |
| 6 | .33, all, .4 | .1857 | |
| 6 | All, all, .4 | .1854 | |
| 6 | By disagreement, from .05, .13, .15 (0fb046db) | .1882 | .8854 |

**Wrong guess:** that four draws a batch show the error. It has a heavy tail. In a cold run each node has its own hard negatives, the probes miss most of them, and
one that is kept all the same gets a huge weight. Worked out exactly, keeping a third multiplied gowalla-14's variance by 17, where a blind third multiplies it by 2.7.
Adding half of the mean importance to every negative's brought that to 2.3, and the market's from 2.1 to 1.6. Probing at a warmer temperature was then worse on all
four graphs, and 128 probes gained 0% to 12%.

So resampling gains little in a cold run, and no fixed share suits all graphs. The sum of the importances, squared, says how much the probes disagree: 1.7 on
words, 2.5 on the market, 3.1 on synth and 6.0 on gowalla-14. The noise that resampling adds is about that over the number kept, so the number kept is now in
proportion to it. **The price is that a cold run saves much less.** The last round's least share was then raised to .18, for the market's margin.
The shares were chosen with these scores in view.

Three epochs in the early rounds scored .8853 on the market, and three of 2,304 negatives in the last scored .8860. Neither saved a tenth, and neither was kept.

## The rest

Milliseconds for one early round of that partition. Each is a single run, and the new ones kept a fixed .4.

| Change | Before | After |
|---|---|---|
| Resampling, with the probes | 400 | 231 |
| Weights of seven bits, so that the pull takes four arcs in one product; the step, its scaling and its rounding fused with it | 214 | 138 |
| ... and what it costs: splitting and rounding the arcs, with the sum over those that stand still | 34, without that sum | 50 to 87 |
| Pools that repeat each row by its weight, so that a draw is one read and no search; a head's type beside its tally | 86, and the weighing in NumPy | 88 in all |

In the cache the pull now takes 1.6 ns an arc, and the step 40 ns a node. In a real partition they take half as long again, or twice, in waiting for memory.
Steadying takes seven sums over the same arcs. With them rounded once, and no floats between the kernels, it went from 1.2 s to 0.3 s.

## Where it ended

CPU µs an edge in training and the stitch, on `synth --edges 15e6`, with 6f955a3 and 7166a87f side by side. Each cell has two runs. The continued night also gains from
[letting settled nodes wait](last-night-is-the-frame.md). **The aim of a half was missed.**

| | Before | After | Ratio |
|---|---|---|---|
| Fresh, 3 partitions of production's size | 1.83, 1.50 | 1.12, 1.12 | .61, .75 |
| Fresh, 24 partitions | 1.70, 1.99 | 1.25, 1.23 | .74, .62 |
| Continued, 3 partitions | 1.67, 1.64 | .77, .96 | .46, .58 |
| Continued, 24 partitions | 1.59, 1.89 | .89, .95 | .56, .50 |

On an idle EPYC of 32 cores with neither VNNI nor AMX, the two commits took turns three times at `graphquilt run --partitions 32` on `synth --edges 80e6`.
The medians went from 496 CPU seconds (397 to 512) to 274 (271 to 319) on the fresh night, and from 453 (419 to 504) to 255 (244 to 291) on the next.

With seed 0 the market scores .8862, .7135 and .5963, one catalogue .1877, and gowalla .1916 after ten nights.

## Tried in a working copy, and dropped

- **Five epochs alone and three in each round,** at higher rates, saved 18% and left the market as it was, but took gowalla-14 from .1886 to .1860. With two in the early rounds it scored .1839.
- **Batches of 2,048** saved nothing that we could measure.
- **Prefetching the pull's rows during the push.** The push went from 277 ms to 300, and the pull from 171 to 168.
- **Finding a batch's arcs within the kernel that copies them** gained nothing that we could measure.
- **Unpacking repeats in a second pass** took a value from 1.3 ns to 0.4. All unpacking is 3% of a night, and the other widths take under 1 ns already.

## Not built

- **AMX.** No machine at hand had it, so it could not be tested.
- **Keeping batches and rounded arcs from round to round.** Tasks are pure, so they would travel as a blob as large as the graph. Copying, splitting and
  bisecting are about a tenth of training, and reading and checking that blob would take a part of it back.

## Six bits for AVX2

Without VNNI, widening a sum of bytes costs as much as multiplying. With negatives of six bits, four sums fit in 16 bits and are widened once. On an idle Zen 3, in three pairs of
fresh nights of 100 M rows, training and the stitch went from 417, 343 and 342 CPU seconds to 382, 309 and 322. Gowalla-14 scored .1881 and the market .8863 and .7140, as before.
Six bits on both sides, which widens every eighth sum, had lost. It is the commit before.

## Two losses that this trainer was blamed for

**Words had not fallen.** The .406 was of 6,000 files and the default partitions, and the .397 of 2,000 files and 64 partitions. We found that only after trying
every negative (.399), eleven epochs alone (.396), and the whole of the old trainer (.397 with one seed).

| Seeds 0 to 2 | Before | After |
|---|---|---|
| 6,000 files | .4066, .4061, .4065 at 162af8d | .4064, .4068, .4027 |
| 2,000 files, 64 partitions | .3996, .4005, .3971 at 6f955a3 | .3954, .3944, .4024 |

**The takeover on the next night had**, from .471 to .457 as means of three seeds. Every negative gave .455, and eleven epochs alone .457. [Gathering only the changed neighbours](last-night-is-the-frame.md)
had been measured to cost .010 of it. Longer steps for the changed nodes alone gave .466, and for all nodes in the early rounds .470, which takes no more time and was kept.
