# The gate under the new trainer

**The problem.** [The gate](the-gate.md) was designed for held-out anchors that were trained along with everything else. Now they
are learnt again after the training, while every other row stands still. We had to find out what that still detects, and whether
sound partitions stay under the threshold when there are thousands of them.

## The held-out anchors say little about ordinary nodes

A held-out anchor is placed mostly by its links to other anchors. So it shows whether the anchors have kept the frame's shape, and
little else. We rotated every vector but the anchors' at random, which leaves a partition useless to all the others. On gowalla, its
held-out anchors then scored 0.43, where sound partitions reach 0.49. The probes scored 0.51, since most arcs join two ordinary
nodes, and those are still near each other. **Such a partition passed.** In a graph of 100 nodes even pure noise passed, with as
little as 0.07, because a rotation in 128 dimensions can fit any 83 anchors.

Each row below adds to the one before. The figures are of the probes alone, on fresh and continued nights.

| Probes | Rotated, least | Sound, worst | Verdict |
|---|---|---|---|
| Also score the arcs to anchors, and the arcs that leave the partition, on their own | 0.43 | 0.63 | Too many broken partitions pass |
| The neighbour must be nearer by 0.25 | 0.90 | 0.95 | Sound partitions fail |
| That margin shrinks above a degree of 12, and probes are spread over nodes instead of arcs | 0.72 | 0.68 | Chosen |

- The first row is unreliable because a partition's nodes lie close together. A wrong rotation moves them all to one place, and by
  luck that place is often nearer to the neighbours than to random landmarks. Thousands of probes then amount to a few coin tosses.
- A fixed margin looked perfect on the real graphs. It failed on graphs that we built against it, of degree 100, in which every cut
  edge is noise, or every landmark is a best-seller that people buy at random. A node with many arcs cannot be near each of them.
- With the chosen probes, the least on the market, gowalla, yelp and `synth` was 0.84 with the default share of landmarks. The 0.72 is
  from small partitions with one landmark in 200. Partitions that have too few arcs to anchors are left out of this table.
- A degree of 16 in place of 12 caught slightly more, but raised the error of a sound re-cut of a random graph from 0.28 to 0.40.

Where a graph has hardly any ordinary nodes, the anchors are now probed too. Noise in a chain of 100 nodes then fails.
None of this changes a vector: the digests of the market, gowalla, yelp and blogcatalog stayed the same.

## Both sides of the threshold

    python -m benchmarks gate --seeds 3 yelp:16 blogcatalog:8 gowalla:64 synth:16

The other rows add `--nodes-per-landmark 200`, `--start random` or `--night 1`. The market and the random start had one seed. `synth`
has 4 M edges, a hub and weights, and drifts between nights. Errors are of first attempts, and none of these was retrained.
"Broken" is the least error over eight kinds of damage, each done to the two largest partitions of every run: an effort of 0, no
training, noise, noise or a rotation that spares the anchors, a rotation of the partition's own nodes, scrambled anchors, and
anchors of rank 8.

| Graph, partitions | Partitions measured | Sound: median, worst | Broken |
|---|---|---|---|
| market 20 M, 32 | 32 | 0.24, 0.30 | 0.98 |
| market 20 M, 2,048 | 2,048 | 0.14, 0.24 | 0.90 |
| market 20 M, 1,024, one landmark in 200 | 1,024 | 0.24, 0.30 | 0.99 |
| synth, 16 | 48 | 0.26, 0.31 | 0.99 |
| gowalla, 64 | 192 | 0.35, 0.52 | 0.98 |
| yelp, 16 | 48 | 0.40, 0.53 | 0.96 |
| blogcatalog, 8 | 24 | 0.60, 0.63 | 0.99 |
| synth, one in 200 | 48 | 0.37, 0.42 | 0.98 |
| gowalla, one in 200 | 192 | 0.53, 0.58 | 0.87 |
| yelp, one in 200 | 48 | 0.66, 0.71 | 0.97, but 0.81 for rank 8 |
| The three real graphs, from a random start | 88 | 0.35 to 0.53, 0.57 | 0.98 |
| Those and synth, on a continued night | 312 | 0.12 to 0.37, 0.44 | 0.95 |

**The threshold stays at 0.85.** With the default share of landmarks it is 0.22 above the worst sound partition and 0.05 below the
best broken one. The tail is short: among 2,048 partitions of the market, the worst is 0.10 above the median. The error depends on the
graph and on how many landmarks it has, far more than on luck. We did not run 8,192 partitions, or any of production's size.

The 15 awkward shapes were run at six sizes from 12 to 10,000 nodes, with two seeds, fresh and continued. None was refused, and 14 of
their 1,020 partitions needed another attempt. They have no margin to spare: dense noise passed a continued night with 0.85.
From a random start, stars and pairs often needed another attempt, and none of 240 runs was refused.

## What it still cannot see, or gets wrong

- **Too few landmarks.** Blogcatalog with one landmark in 200 has 52, nearly all linked to each other. It scores about 0.92, and was
  refused under all four seeds. We left that, because such a frame cannot show that the partitions agree. The default gives it thousands.
- **Damage to last night's vectors.** If a task is handed its own nodes' vectors rotated or shuffled, a night's training repairs them
  in part. It passes, with a mean cosine of 0.46 to 0.79 to the sound result. If they are rotated in storage, the frame is rotated
  with them, since it is made of last night's landmarks. One such partition of gowalla passed with 0.32 and a cosine of 0.26.
  Only the checksums and last night's gate guard against this.
- **Shapes without fair probes.** Noise passes in a near-clique, and among the leaves of large stars.
- **Training that never ran** leaves a partition aligned, and it scored as little as 0.09. A separate check fails it, by recording
  which rows have taken a step. That check spares anchors, so it misses a graph whose nodes are all anchors.

## Memory

We ran the steps on a made-up partition with 10.5 M arcs and 3 M outside neighbours. That last number is a guess. The peaks, in GiB,
include about 0.3 for the idle process. The second runs also had the allocator settings that workers use.

| Own nodes | Fresh | Stitch | Continued | Continued and re-cut |
|---|---|---|---|---|
| 260,000, as in production | 1.60 → 1.35 | 1.55 → 1.46 | 1.97 → 1.60 | 2.79 → 1.97 |
| 530,000, the most that the layout allows | 2.58 → 2.08 | 2.36 → 1.95 | 2.97 → 1.96 | 3.98 → 2.75 |

Saving a partition made several copies of its vectors in floats, and now works a block at a time. A re-cut kept a spare copy of the
table of neighbours, and now gathers it again. The layout's constants stay, although a partition that is at the limit of both its nodes
and its edges can exceed the 2 GiB of `task_memory_gib`. Each further million outside neighbours adds 0.12 GiB to the table, and
twice that in a re-cut.
