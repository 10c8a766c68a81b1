# The cut

**The problem.** The first cut left 48% of the market's arcs between partitions and 79% of yelp's, after four rounds of
votes. More rounds changed nothing. The clue came from a continued night: seeded from trained vectors and not from the
sketch, the same votes cut 29% of a 4 M-edge market's arcs where a fresh run cut 48%. The seeds were at fault.

Figures are the share of arcs cut, from single runs. `benchmarks/cut.py` gives the final ones: see docs/quality.md.

## Seeds

The sketch is whitened, so its coarse structure is no louder than its noise, and bisection splits on either.

| Landmarks are bisected by | market 2 M, 8 | market 20 M, 32 | synth 20 M, 32 | yelp, 16 |
|---|---|---|---|---|
| the sketch (4 rounds) | .564 | .479 | .458 | .750 |
| the trained frame (4 rounds) | .546 | .446 | .430 | .813 |
| the sketch, blurred 8 times (4 rounds) | **.963** | .424 | .574 | .841 |
| ... less each type's mean (3 rounds) | .436 | .420 | .394 | .722 |

The .963 is worse than a hash. Most links join landmarks of one type, so blurring brings out the *type*, and the shoppers
went to some partitions and their products to others. Taking away each type's mean cures it.

**How much blur.** A tighter cut is not free. On the 20 M market:

| Blurs | arcs cut | link | fine_link | seam_label |
|---|---|---|---|---|
| 0 | .483 | .689 | .582 | .937 |
| 2 | .460 | .694 | .581 | .924 |
| **3** | .437 | .696 | .580 | .912 |
| 8 | .426 | .698 | .578 | .902 |

Half of the fall in `seam_label` is a harder exam: marked on the old cut's seams, the last row scores .919. We took three
blurs, and won `fine_link` back by training guests up to 15% of a partition's nodes and not 25% (+.004, for -.002 in `link`).

## Votes

In a bipartite graph, simultaneous rounds are two separate conversations: products hear shoppers who heard products, and
the reverse. If the two start apart, the sides swap places for ever. After three rounds, from the same seeds:

| | yelp | its fan-out | market 20 M | its fan-out |
|---|---|---|---|---|
| loyalty .12 | .758 | 5.78 | .428 | 6.44 |
| loyalty .25 | .692 | 5.86 | .439 | 6.58 |
| low and high degrees take turns | .688 | 5.73 | .437 | 6.54 |
| **landmarks hold still in the first round** | .680 | 5.79 | .428 | 6.44 |
| votes damped by degree | .750 | 5.83 | .426 | 6.40 |
| a neighbour's three best bids vote too | .743 | 5.70 | .431 | 6.47 |

The last row is the nearest to the Social Hash Partitioner's gain that needs no more traffic: a neighbour's bids say which
partitions its hyperedge spans already. It tallies four times as much and gained nothing, so we dropped it.

**Rounds.** At 300 M edges and 512 partitions, three rounds from blurred seeds (eight blurs) cut .448 with a fan-out of
8.72, and four rounds from unblurred seeds cut .445 with 8.71. After two rounds it was .471. We run three.

## Against Mt-KaHyPar

Our fan-out is 14% above its on blogcatalog, 20% on the 2 M market and 27% on yelp, so the aim of 15% is met on one graph of
three. But it cuts 82% of that market's arcs, where we cut 44% and a hash 88%. Fan-out hardly minds if a node lies apart from
all its neighbours, as long as they lie together. A partition cannot train on that, and we did not chase it. On the 20 M
market it had not finished after 15 minutes on three threads.
