# A cheaper trainer

## The problem

Training and the three stitches were over 60% of a fresh night's task CPU time, and the stitches gathered more bytes than any other
step. We wanted half the time at the same quality, on tasks of production's size. So we timed the partitions of `synth --edges 80e6` with
`--partitions 16`. One of them has 268,000 nodes, 9 M arcs and 1.1 M neighbours in other partitions.

## Where it ended

These are CPU seconds for one task, as means over three partitions. The old code is commit ba1269f. Both ran at the same moment on a busy
AMD Zen 5, with the allocator settings that workers use.

| | train | stitch-1 | stitch-2 | last_stitch | All |
|---|---|---|---|---|---|
| Before | 9.11 | 4.32 | 3.89 | 4.33 | 21.65 |
| After | 3.90 | 1.75 | 1.45 | 2.26 | 9.36 |

The small graphs' scores are means over several seeds, since one seed moves `community` by more than any change here. The markets have one seed.

| Graph | Score | Floor | Before | After |
|---|---|---|---|---|
| gowalla, seed 0 | recall | .182 | .1866 | .1870 |
| ... one landmark in 200 | recall | .170 | .1722 | .1736 |
| yelp, 24 and 16 seeds | community, link | .465, .220 | .4733, .2240 | .4727, .2230 |
| blogcatalog, 8 and 16 seeds | community, link | .305, .145 | .3093, .1471 | .3087, .1468 |
| market 20e6 | community, link, fine_link | .885, .710, .590 | .8858, .7149, .6012 | .8862, .7139, .5995 |
| market 300e6 | community, link, fine_link | .895, .825, .590 | .8966, .8410, .5935 | .9007, .8370, .5940 |

## Waiting for memory

**Prefetching was too timid.** The sum over a node's neighbours asked for each row 16 arcs ahead. On a busy server that is not enough to
hide the wait, and an arc took 12 to 16 ns. It took 6 ns at 64 arcs ahead and 4.5 ns at 128, against 3 ns with every row in the cache.

**Wrong guess:** that storing the partition in the order of its clusters would be the large gain. Renumbering the rows so gained under
a tenth, because a row fills whole cache lines wherever it lies. We did not build it.

**The floats had to go.** The model kept each vector twice: in floats, and in an 8-bit table that others read. Moving the floats in place,
instead of in a copy for each cluster, made that part of a step twice as slow. So we tried having no floats at all. A step now reads the node's own row from
the table, and rounds the result back into it. That moved no score by more than a seed does. It also made checkpoints a quarter of the size.

**Python between the kernels was a sixth of a step.** Each cluster flushes the cache, so the interpreter ran from memory. A cluster's
negatives are now drawn for all its steps at once, while the weights of its arcs are at hand, which needs no sorted pool. A step is then three calls.

**Clusters are found again in every round, but cheaply.** We could have carried them from task to task. Fitting each axis to 512 nodes, reading
the 8-bit table, and selecting the median instead of sorting took the bisection from 0.44 s to about 0.13 s. That costs no bytes, and helps a continued night too.

The softmax was left alone. It takes about 0.75 ns for each pair of a node and a negative, which is near the processor's limit. So only fewer
steps or negatives could make it cheaper.

## Fewer bits between the rounds

The variants in this section and the next were switches in a working copy, and were never committed. The small graphs have three seeds each.

| Bits gathered in the three rounds | Gowalla, few landmarks | Yelp link | Blogcatalog community, link | Market link, fine_link |
|---|---|---|---|---|
| 4, 4, 4 | .1721 | .2232 | .3089, .1479 | .7140, .5990 |
| 3, 3, 3 | .1720 | .2231 | .3084, .1477 | .7141, .5989 |
| **2, 2, 4** | .1720 | .2229 | .3077, .1472 | .7141, .5980 |
| 2, 2, 2 | .1717 | .2213 | .3066, .1465 | .7131, .5973 |
| 4, 4, 4, and a partition's own vectors in 4 bits too | .1719 | .2233 | .3087, .1476 | .7142, .5987 |

Two bits hurt only in the last round. With its checksum a row has 36 bytes instead of 68, so the stitch gathers 31% fewer bytes. Three bits throughout
would save 24%. A partition also needs no more than four bits of its own vectors, so training and the early stitches together write 256 bytes for each
node instead of 588. We did not try pushing sums, and [skipping rows](exchanges.md) had already lost to fewer bits.

## The schedules

We varied sixteen constants at once, in 192 runs each of yelp and blogcatalog and 16 of the small market, and fitted a regression.

- Alone, ten steps at a rate of 1.4 are as good as fourteen at 1. Ten at 1 are not: gowalla with few landmarks falls from .1721 to .1695.
- Negatives matter most in the last round. There, 768 instead of 384 adds .0017 to the market's `community`.
- That gain pays for less smoothing. Between 3.5 / d and 2.5 / d, yelp's `community` gains .005 and the market's loses .0014.
- The first stitch's blend does better with less of the node's own vector: about .001 of blogcatalog's `link`.

**A first attempt cut too much.** It had ten steps of 128 negatives alone, 256 in the early rounds and 512 in the last. No single cut
had shown a loss with three seeds, but together they cost yelp .003 of `community` over 24 seeds, and the large market missed its floor.

| On the market of 300e6 edges, the graph is treated as if it had | community | link | fine_link |
|---|---|---|---|
| 1 to 8 M nodes within each round (that first attempt) | .8956 | .8415 | **.5890** |
| 0.5 to 4 M in the early rounds, and 0.5 to 12 M in the last | **.8945** | .8404 | .5982 |
| 0.7 to 1 M, and then 3 to 8 M | .9011 | .8349 | .5924 |
| 0.7 to 1 M, and then 2 to 8 M (kept) | .9007 | .8370 | .5940 |

The rows differ in their steps and negatives too. Learning the fine structure first and restoring the coarse in the last round was
[known to be better](the-contrastive-trainer.md#an-unbiased-softmax-fails-on-a-large-graph), but then one schedule had to serve continued nights as
well. They now have their own. These constants were chosen with the floors in view.

**A brief night gets 1,024 negatives instead of 512.** Its task on the same graph had fallen from 1.31 to 0.88 CPU seconds, and we spent a little of that.
After ten nights gowalla's recall was .1866 and .1855 with seeds 0 and 1, and the floor is .186. It is now .1875, .1865 and .1869 with seeds 0, 1 and 2.

## Memory

We made up a partition at both limits of the layout, as [before](the-gate-under-the-new-trainer.md#memory): 530,000 nodes, 10.5 M arcs and 3 M outside
neighbours. The peaks are in GiB, each in a new process. The earlier figures are quoted, and came from another made-up partition of that size.

| | Fresh | Fresh and re-cut | Stitch | Continued | Continued and re-cut |
|---|---|---|---|---|---|
| Before | 2.08 | | 1.95 | 1.96 | 2.75 |
| After | 0.83 | 1.00 | 1.19 | 1.24 | 1.81 |

So we did not sum the outside neighbours straight from their codes. It would save their table, but would give the trainer and the gate two kinds of row.
