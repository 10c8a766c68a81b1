# Production's size

Figures are single runs on a Xeon that was busy with other work. docs/production.md has the final ones.

## The sketch

Everything waits for it. For 79,000 landmarks it took 3.8 s on one core, and held several float copies of all the vectors.
At 10.5 M landmarks that meant ten minutes and about 30 GB. It now takes 1.5 s:

- The vectors stay 8-bit codes, and are floats only 1,024 rows at a time. Those blocks are what threads share out.
- A node's sum stays in registers, and takes the head's scale from the code that it has fetched anyway.
- The links become arcs by arithmetic on the handles, and not through a hash table: 0.29 s became 0.05.
- There are fewer rounds. The table has the share of links that the seeds cut, at 300 M edges and 512 partitions.

| Whitenings x diffusions for each | 12 x 1 | 4 x 3 | **3 x 3** | 2 x 4 | 4 x 2 | 3 x 2 |
|---|---|---|---|---|---|---|
| Links cut | .405 | .405 | .410 | .411 | .417 | .421 |
| Seconds | 1.6 | 1.3 | 0.9 | 0.8 | 0.9 | 0.6 |

**What failed.** Three of the old partial whitenings cut as well, and scored as well. But the gate's test then passed
anchors of rank 8: a small frame kept so few directions that 8 was a quarter of them. The three whitenings are now full
ones. That test's frame has an effective rank of 57, where it had 72 and needs 32.

The frame's training was left alone (4.8 s became 4.1). It runs beside the cut, and nearly all of it is the trainer.

## How many landmarks

We first capped them at 4.2 M, which is one in 500 of production's nodes, and guessed that it would cost nothing. On the
market at 300 M edges in 64 partitions, one in 500 took link from .818 to .808 and seam_label from .901 to .855.
So the cap is 8.4 M, one in 250, which takes 19 GiB. That adds five minutes to a projected run of thirteen.

**Threads disappointed.** Eight gave 1.8 times the speed of one in the sketch, and 2.3 in the frame. The machine was shared, and
we did not find out how much of the loss is due to that. Building the arcs, bisecting and refining still use one thread.

## Memory

400 bytes a row holds for the market: 1.5 GiB at 4.9 M rows. A forest of stars with as many rows a task took 5.9 GiB,
because vectors cost by the node. The layout now also allows 4,000 bytes for each listed node, which brought it to 1.3.

## Walls that the model found

- **Rosters.** 4,800 processes would each have fetched about a megabyte from the same two stores, at nearly every step:
  six of a projected fifteen minutes. A roster is now in pages of 512 results, dealt round the stores.
- **Splits.** At 1 M rows each there would be 42,000, and 345 M parts in an exchange. They now grow to 4 M rows.
- **Last night's manifest** was read by every task of four steps, 120 GB in all. Each process now reads it once.

None of the three has been seen on a real fleet. They are arithmetic.
