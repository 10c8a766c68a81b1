# The gate, on what is published

**Two problems.** The gate ran before the stitch, so a partition that became noise afterwards was published, and its users' recall fell from
.165 to .040. And sound partitions came close to the threshold of .85: .81 on the graph of words, and .77 in partitions 432 to 439 of 4 B edges.

## What those partitions hold

We looked at the same recipe at 100 M edges, in 256 partitions with one landmark in 200. It too has eight consecutive partitions, which are one
branch of the bisection, with more nodes than the median and about two thirds of its edges. **They hold the best sellers**: 99 of the market's top 126.
A best seller's buyers come from everywhere, so the blurred frame puts all the best sellers in one place, and they seed partitions that no community wants.
The prices then fill those with shoppers who have few edges, a median of 9 to 11 against 15. In another run of that graph, 82% to 91% of their arcs were cut, where the median was 43%.
At 4 B edges we looked only after the trainer had changed, at c205b6b, so the partitions had other numbers. In a sample of 16 shards, the two sparsest were
95% shoppers, with a median degree of 6 against 15, and they held 12 of the 82 best sellers. That 432 to 439 were alike is an inference.

The gate held out a partition's best-connected landmarks, and a hub is a poor witness. On words, the mean of a landmark's links has a cosine with its own frame vector of .86
at a degree of 256 to 1,024, .51 at 4,096 to 16,384, and .28 beyond. That is in the frame itself, before any training.

## Room for sound partitions

A held-out anchor was trained again from random, on its arcs and links. So it went where the trainer's loss wants it, and was compared with where
diffusion had put it. Now it is placed as diffusion would, at the mean of its links' trained vectors. These are the worst errors, with the trainer of 2985486:

| | Words, 1 in 200 | Synth 100 M | Yelp, 1 in 200 | Blogcatalog |
|---|---|---|---|---|
| Trained again | .80 | .59 | .73 | .64 |
| The mean of its arcs | .99 | .94 | .95 | .71 |
| The mean of its links | .67 | .23 | .57 | .56 |
| ... less the mean of the global anchors | .70 | .25 | .36 | .34 |
| **The mean of its links, and hubs are held out last** | **.59** | **.29** | **.57** | **.55** |

With the trainer of 2d69478, words has .46. On the 4 B edges, the worst error fell from .77 to .22 at c205b6b, and was .16 after the stitch.
The test still depends on the rotation: without it, the cosine on synth falls from about .8 to about .4.
Squaring the error would have given room too, but would have passed everything between .85 and .92.

We ran `benchmarks gate` on both gates, with eight kinds of damage, on the three real graphs and on 15 shapes at two sizes. Where sound
partitions had passed their first attempt, no damage that had failed now passes. Blogcatalog with 52 landmarks was refused even when sound. It now passes, and so do two kinds of damage
to it. With one landmark in 200, a rotation that spares the anchors can pass either gate on gowalla, and so can anchors of rank 8 on yelp. The stitch mended the four
such cases that we followed to the end: on gowalla, the recall of that partition's users was .256, against .258. Tiny graphs without structure have less room than before:
100 nodes in one community score .86, and are retrained.

## After the stitch

| Design, of which only the last was built | Why not |
|---|---|
| Repeat the gate inside the last stitch | It cannot see its own output, the gather into shards, or what an incremental run keeps. |
| Compare each final vector with the saved one | The stitch rightly moves a poorly cut partition far, and damage in last night's run is in both. |
| **Probe arcs, on the published tables** | |

About 2,048 arcs of each partition are probed. That is a sample and no exchange: at full size, 34 M vectors, which 128 shards gather.
A tail is compared with a *fellow* from its own partition. A random node would not do, since shuffled vectors are still all in the right part of the space.

| At 4d30587 | Sound, worst | Noise, least | Shuffled | Rotated |
|---|---|---|---|---|
| Gowalla | .22 | 1.27 | 1.21 | 1.28 |
| Yelp, 1 in 200 | .06 | 1.25 | 1.16 | 1.15 |
| Blogcatalog | .12 | 1.12 | 1.16 | 1.09 |
| Words, 1 in 200 | .15 | 1.30 | 1.21 | 1.24 |

**What failed.** A sound partition of words first scored 1.25. Its inner arcs joined tiny cliques whose vectors were all alike, so no tail could beat its
fellow. A cosine of 0.9 now counts as a hit. A failure here is not retried, since the stitch is pure and only a bug or a bad machine can cause one.
So a partition gets the benefit of one standard error, which the table leaves out. Of 630 runs of awkward shapes, fresh, continued and incremental, none was refused, and the worst scored .61.

**What it cannot see.** (Since then, [each round of the stitch](bugs/m7-published-untested.md) has a test that does.) A rotation of a partition with under 32 probes that leave it, which harms few edges. Any damage among the leaves of
huge stars, or where every node has over 128 arcs. Damage to a small part of a partition. A partition whose vectors are all alike, if under 32 probes
leave it, because a cosine of 0.9 counts as a hit.

## Last night's vectors

We had expected to need a repair of the frame. But a full night mends the damage by itself. One of gowalla's 32 partitions was spoiled, and published with the gate off:

| Recall of its users, .191 when sound | Spoiled | After a full night | An incremental run |
|---|---|---|---|
| Noise | .035 | .192 | Refused, by its controls |
| Shuffled | .025 | .192 | Refused, by the probes |
| Rotated | .137 | .192 | Refused, by the probes |
