# The frame in pieces

**The problem.** One task held every landmark and its 64 arcs. With 8.4 M landmarks that took 10.6 GiB and three minutes, while the
fleet waited, and a crash started it again. To keep it within one machine the landmarks were capped, which
[costs quality](production-size.md#how-many-landmarks).

Figures are single runs on a busy machine, so times are CPU seconds. None is from a real fleet.

## Options

| | Why not, or why |
|---|---|
| A task for each shard | At full size each round would be an exchange of 17 M parts or more, for under 3,000 landmarks a task. Not built. |
| Regroup the landmarks by region, and diffuse locally | Regions are known only after most of the rounds, and 41% of the links leave a partition anyway. Not built. |
| Diffuse a core of fixed size, and place the rest around it | The core would have no member of most communities once the graph is large. Not built. |
| **A few hundred pieces, each a run of shards** | An exchange has at most 262,000 parts. A piece has no locality, so it gathers about 50 rows for each of its own. |

The gathers are the cost, so they fetch four bits a number, as the stitch does. A piece keeps its own vectors in eight bits. The first
round gathers nothing, since any task can make any landmark's random vector. By arithmetic the whole stage moves at most 13 bytes an edge at full size.

A graph with up to 262,000 landmarks still has a single task, which calls the same functions and gives the same bits as before.

## Whitening needs no exchange

We expected to need a common sample, which would have cost either a step for each whitening or a quarter more rows in each gather. But a piece
is itself a random sample of the landmarks, and the whitening that we use is symmetric, so it has no arbitrary rotation. Each piece therefore
whitens by its own first 8,192 landmarks, and takes the means of the types from them. The differences between pieces act as noise, which the next
round averages away. A piece has at least 4,096 landmarks. The table below forces it down to 1,000, and shows no harm even then.

## Which rounds can go

The share of arcs that the whole cut separates, with the frame in one task:

| | gowalla, 64 | yelp, 16 | market 20 M, 32 |
|---|---|---|---|
| Nine diffusions, three blurs, four votes with prices | .590 | .683 | .432 |
| Six diffusions | .592 | .671 | .439 |
| Two blurs | .586 | .681 | .459 |
| No vote | .617 | .682 | .440 |
| One vote, without prices | .596 | .679 | .434 |

We kept the diffusions and the blurs. **We guessed that one vote would do**, and built that (b40119b). It was wrong, because these graphs have too
few communities to show the harm. With 1.05 M made-up landmarks in 11,000 communities and 1,024 partitions, the bisection cuts through many:

| Votes | Pairs of one community that are separated | A partition's work, as a share of the mean |
|---|---|---|
| None | .324 | .88 to 1.16 |
| One, without prices | .093 | .65 to 1.35 |
| Four, without prices | .012 | .53 to 1.49 |
| Three, of which only the last has prices | .062 | .80 to 1.18 |
| **Four, with prices** | .027 | .78 to 1.19 |

So the pieces hold the same four votes as the single task, and both reach .028 in `python -m benchmarks frame`. Every piece works out the prices
for itself from the same sample. That takes as long as one task would, and saves four steps.

The bisection is in two parts. One task fits its first levels to a sample, as a tree of planes, and each leaf is then bisected by a task of its own.
The landmarks get a little noise first, since a plane cannot divide identical vectors.

## Quality

Pieces were forced on graphs that would not have them. Yelp's figures are means over five seeds, and its worst error is the worst of the five.

| Graph, partitions | Pieces | Arcs cut | Work | Gate: median, worst | community | link | fine_link | seam_label |
|---|---|---|---|---|---|---|---|---|
| market 20 M, 32 | 1 | .432 | .90 to 1.07 | .243, .296 | .886 | .715 | .601 | .913 |
| | 16 | .428 | .90 to 1.07 | .247, .298 | .885 | .714 | .600 | .910 |
| `synth` 80 M, 128 | 1 | .440 | .89 to 1.07 | .499, .650 | .967 | .778 | .629 | .987 |
| | 16 | .443 | .89 to 1.07 | .494, .665 | .966 | .778 | .630 | .987 |
| yelp, 16 | 1 | .677 | .89 to 1.06 | .407, .543 | .473 | .224 | .720 | .668 |
| | 4 | .667 | .90 to 1.05 | .406, .522 | .471 | .225 | .719 | .666 |

Gowalla's Recall@20 was .1863 in one task and .1860 in two pieces. With every node a landmark it was .1890 in one task and .1892 in 16 pieces.

## Hubs

A landmark has at most 32 links of its own, but any number may lead to it. One hub could so have made its piece gather the whole frame. Each piece
therefore sends a hub only an even sample of its links to it, whose weights stand for the rest, and the hub gets about 32,000 in all.

## What it costs

The links are made up, and give a piece nearly as many neighbours as it can have. The storage is a local folder, so the network and the time between
steps are not included. At full size only two tasks of each step were run, and their outputs stood in for those of the others.

| Landmarks | Pieces | Steps | CPU seconds of one task from each step | Peak GiB |
|---|---|---|---|---|
| 1.05 M | 1 | 2 | 28.9 | 1.9 |
| 1.05 M | 128 | 22 | 2.2 | 0.5 |
| 10.5 M | 512 | 22 | 6.8 | 0.5 |

No task took more than 1.3 s, so none needs a checkpoint.

## Later: only in pieces

The frame of a small graph was made by one task, which was a second way to do the same thing. It was last used at ab9fcd6. A small graph now has
one piece, and pays for about 20 more steps. With those, the estimate of that time gave 26 s for 300 M edges on 60 machines, a run that had taken 17 to 19 s.
We did not time it. A piece now has about 20,000 landmarks, so that the 16,000 of a small graph stay in one.

[A better cut](a-better-cut.md) later removed the regions, the links both ways and the sampling of links to hubs.

## Later: fewer steps still do not pay

A night that keeps its cut [has none of these steps](last-night-is-the-frame.md). For the others we tried again to fuse them. Each is a true exchange, since a piece's links lead to every other piece.
So the only fusion is to blur a second table during the diffusion's own rounds, starting from an earlier one. Cells are the rows that the stitch gathers for each node, with two seeds.

| The blurs start after round; blurs | Barriers saved | `synth` 30 M, 64 | 14 tiles, 32 | Fewer words, 64 |
|---|---|---|---|---|
| **6; 7** | | 6.08, 6.15 | .94, .87 | 1.65, 1.74 |
| 3; 7 | 3 | 6.16, 6.25 | .92, .92 | 1.76, 1.76 |
| 1; 9 | 3 | 6.18, 6.24 | .96, .94 | 1.72, 1.72 |
| 3; 5 | 5 | 6.25, 6.19 | .91, .96 | 1.71, 1.75 |
| 1; 7 | 5 | 6.27, 6.29 | .91, .87 | 1.73, 1.73 |
| 1; 5 | 7 | 6.54, 6.59 | .91, .87 | 1.77, 1.73 |

Each barrier saved costs `synth` 0.35% to 1% more rows, which is about [what a barrier is worth](a-better-cut.md#wrong-guesses), and the next nights now inherit the cut. So nothing changed.
One task for the whole frame would have no barrier at all, but at 55 CPU µs a landmark it would take 4 s at 300 M edges, where the pieces take 1 s.
