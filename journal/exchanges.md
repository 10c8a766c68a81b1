# Moving data between tasks

**Problem.** Counting bytes before writing any code gave about 50 GB of scratch for 300 M edges, twice over, and another
25 GB for each round of the stitch. A disk here syncs about 400 MB/s. The arithmetic was never going to be the wall.
The first run on 36 machines agreed: 119 s, of which tasks computed for 26 s a machine.

## Decisions

**Keys first, edges second.** A split sends only its distinct keys and learns each one's degree before an arc moves. So a
hub is sampled where its edges lie, and no shuffle needs a special case for it. Sending edges by key would take two
shuffles of whole keys, and land 30 M rows on one task. We did not build that.

**Gather rows; do not shuffle vectors.** A partition writes its vectors once, and storage nodes serve chosen rows, each
with its own checksum. A shuffle would have written each vector about twelve times. The cut's votes and the anchors use
the same primitive.

**Pack every column of integers** to the width that its piece needs. A run writes 33 GB, where fixed widths would come to
about 50 (that figure is counted, not run).

**Four bits for the stitch.** On 36 machines its two rounds took 20 s of 104.

| What crosses a seam | Rows or bytes | market link | yelp link | blogcatalog link |
|---|---|---|---|---|
| 8 bits, every arc (a6b3292) | 100% | .689 | .206 | .142 |
| **4 bits (a32f2ae)** | **50%** | **.689** | **.206** | **.141** |
| 2 bits | 26% | .686 | .205 | .141 |
| 1 bit | 15% | .678 | .201 | .139 |
| Light arcs sampled, about 32 a node | 66% | .686 | .202 | .139 |
| ... about 16 a node | 52% | .682 | .193 | .131 |
| First round within partitions only | 50% | .679 | .195 | .136 |
| One round | 50% | .695 | .198 | .128 |

The rows without a commit were throwaway patches that imitated the loss, and were never built to save anything.
**Wrong guess:** that a popular node's far neighbours are noise, and could be sampled for nothing. Fewer bits for all
beat all the bits for fewer, at every budget.

**Which arcs, in which round.** A cut arc that reaches no guest is *unseen*: training never met it. Giving such arcs more
say raises `link` and lowers `community`, and the second mostly through the first round.

| Say of the unseen: first round, last | 300e6: community, link | 20e6: community, link |
|---|---|---|
| 1, 1 (0d6eee1) | .904, .811 | .893, .693 |
| All cut arcs 1.5, 1.5 | .890, .829 | .869, .704 |
| 0.6, 1.6 | .898, .825 | .883, .701 |
| 0, 1.6 | .902, .821 | .889, .699 |
| 0, 1.4 | | .892, .695 |

We took 0 and 1.6. The second number was chosen with the market's targets in view, and yelp and blogcatalog do not
move with it. So was the degree at which a neighbour gets half its say, now 12: at 20 the market's `community` gained
.002 over 8, and yelp's lost .02, so we stopped short. The zero is the real find: the first round now gathers only guests, a few percent of the rows. We had
rejected "first round within partitions only" above, which lacked the guests and the extra say.

**The published run is not Parquet.** It is a table of 16-bit rows and buckets of keys, so that a lookup verifies just the
bytes that it reads, and storage holds half as much. `export` writes the Parquet, and the benchmarks count its time.

**Prices, applied exactly.** At first a node chose its partition at the last round's prices, so that neighbours needed
only its label (9c6918a). Now they gather its bids and apply this round's. Yelp's cut went from 85% of arcs to 82%, and
the market's did not move. The rows are four times as wide, so this is a near thing; [the-cut.md](the-cut.md) has what came after.
