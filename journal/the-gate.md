# The gate

A refusal costs a night, and a gate that passes anything costs more. `benchmarks/gate.py` measures both sides: sound
partitions over many seeds, and partitions broken on purpose in five ways.

## What it judges

A partition's error is the worst of four, each scaled so that chance scores 1.

- **Judges**: up to 64 landmarks that start at random and are left out of the fit. How far do they land from their frame vectors?
- **Rank**: 1 if the fit pins down under a quarter of the frame's directions.
- **Probes**: up to 4,096 arcs of nodes that are not anchors. Twice the share that prefer a stranger to their neighbour.
- 1 if any number is not finite.

## What was wrong with the first version

It had the judges and the rank alone. It did well on the real graphs; awkward shapes showed the rest.

| Case | Before | Change | After |
|---|---|---|---|
| Noise in every vector but the anchors' | passed on every graph (yelp 0.20) | the probes | 0.94 or more on the real graphs |
| Pairs or a chain, untrained: no landmark had 4 links, so there was no judge | passed with 0.00 | fall back to judges with fewer links | 0.96 or more |
| Sound graphs of 12 nodes, with 1 or 2 judges | refused, with up to 2.45 | no judges unless there are 8 | pass |
| A sound clique of 1,095 nodes, whose arcs drown a judge's 32 links | 0.82 to 0.85 | a judge's links weigh more with its degree | 0.63 |
| A sound star or biclique of 400,000 nodes | refused, with 0.99 | a link to a node with a quarter of the graph makes no judge | pass |
| Sound random graphs of mean degree 100 to 450, in one partition | 0.91 to 1.01, and worse when retrained | the re-cut holds its anchors | 0.37 to 0.43 |

Wrong guesses: the first probes took every arc, and failed sound stars (1.2), whose leaves are as near each other as the hub.
The star of 400,000 showed only after the judges' fallback. And we expected longer training to help whatever fails, but on
edges that are noise it memorises them and scatters the anchors.

We did not choose judges by whether their frame vector suits their links: a frame of noise would then have no judges, and pass.

## What each step rescues

Both cases are in `tests/pipeline/test_gate.py`.

- **Retraining** (a new seed, four times the pairs) rescues a partition that was trained too briefly.
- **Re-cutting** (two halves, started from the frame, anchors held) rescues the random graph of 1,000 nodes and 100,000 edges:
  0.97, 0.99, then 0.43. The holding does that, and not the halving, which alone gave 0.99.

## The threshold stays at 0.85

    python -m benchmarks.gate yelp:16 blogcatalog:8 market-2e6:8 market-2e6:64 shapes:100:1 shapes:1000:8 shapes:10000:2

Twenty seeds each, at commit c112156: **no refusal in 980 runs**. Errors are of the first attempt; for broken partitions, the
least of eight.

| Graph, partitions | Sound: median, worst | Failed the first attempt | Untrained | Noise | Noise but for anchors | Scrambled | Rank 8 |
|---|---|---|---|---|---|---|---|
| yelp, 16 | 0.25, 0.33 | 0 of 320 | 0.98 | 0.99 | 0.96 | 0.98 | 1.00 |
| blogcatalog, 8 | 0.35, 0.40 | 0 of 160 | 0.99 | 0.98 | 0.94 | 0.98 | 1.00 |
| market 2e6, 8 | 0.26, 0.30 | 0 of 160 | 0.99 | 1.00 | 0.97 | 0.97 | 1.00 |
| market 2e6, 64 | 0.31, 0.35 | 0 of 1,280 | 0.99 | 0.99 | 0.93 | 0.99 | 1.00 |

| 15 shapes, partitions | Sound: worst | Failed the first attempt | Untrained or noise, where there are judges |
|---|---|---|---|
| 10,000 nodes, 2 | 0.66 | 0 of 600 | 0.97 |
| 1,000 nodes, 8 | 0.58 | 0 of 2,400 | 0.97 |
| 100 nodes, 1 | 0.99 | 50 of 300, all rescued | 0.95 |

Sound partitions of market 300e6 reached about 0.75 under the first version, and broken ones of the graphs above started at 0.94.
0.85 lies halfway. Today the worst of that market's 512 partitions scores 0.29.

## What it cannot see

- Graphs of under 48 nodes, near-cliques and some pure stars have no judges (`judges` is 0 in the partition's facts), so an
  untrained partition of one can pass. Their edges say next to nothing about where a node belongs.
- The probes need 32 fair arcs. Noise that spares the anchors passes in a partition with few other nodes, in one of nothing but
  a hub's leaves, and in one whose nodes all have over 128 arcs. Noise in only a part of the nodes raises the error by that part.
- With 100 nodes there are 17 judges and fewer anchors than dimensions: anchors of rank 8 often pass, and scrambled ones scored as
  little as 0.81. Rank 8 also passed at 1,000 nodes in ten communities (0.33).
- It is a test for failure, not a score. A partition can pass and be mediocre.
