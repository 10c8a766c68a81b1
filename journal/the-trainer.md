# The trainer

**Problem.** The prototype's softmax trainer reached the peers' quality in 440 CPU seconds on the 20 M-edge market, and
a whole run has to fit in 296. It also used BLAS, whose last bits depend on the processor.

Scores below are the referee's, on market 20e6 with 32 partitions unless another graph is named. Each is one run; a
seed moves them by about 0.002 on the market and 0.005 on the small graphs.

## The kernel

A 16-float value type for Numba (`numerics/lanes.py`) with explicit fused multiply-adds gives AVX-512 speed, and the
same bits on AVX2 and SSE2. A batch is 16 pairs against 16 fellow targets and 16 strangers, so only 32 rows are written.

| Version | ns a pair, busy Xeon |
|---|---|
| Prototype, three BLAS calls a batch | about 2,200 |
| First kernel (9c6918a): all prefetches in one burst, new strangers each batch | about 440 |
| Prefetches between the products, strangers kept for four batches (a6b3292) | 320 to 330 |
| 8 x 32 tiles (9919e1f) | 300 |
| Compiled for AVX2: 4 x 32 tiles, whose sixteen sums spill | 630 to 690 |
| Compiled for AVX2: 4 x 16 tiles (9919e1f) | 480 to 530 |

We found the spill only because a benchmark landed on another processor and training took 80 s instead of 50. A tile's
shape does not change the order of any one sum, so it may follow the processor.

## What moved the scores

| Change, from the first version | link | fine_link | Kept |
|---|---|---|---|
| None | .685 | .543 | |
| No training at all | .661 | .511 | |
| One-hop pairs only, not half two-hop | .687 | .555 | 2 pairs in 16 are two-hop; with none, yelp's seam_label fell |
| Learning rate 0.6, not 0.3 | .692 | .560 | Yes; 1.0 was no better, and 1.5 worse |
| Links as context for judges only, not for all anchors | .686 | .558 | Yes |
| All three | .693 | .576 | |
| ... and targets drawn by degree, not degree^0.75 | .692 | .581 | Yes |
| ... or twice the training | .693 | .577 | No |

**Wrong guess:** that more training was the way to `fine_link`. It is the rivals that matter.

## Circles

The ablations showed `fine_link` at .508 with one partition. A rival drawn from a large partition is hardly ever from
the node's own community, so there is nothing fine to learn. Production's partitions are eight times the size of the
test's, so the test was flattering us. Now each type is bisected, by its starting vectors, into circles.

| Batches drawn from | Pairs for each arc | 32 partitions: link, fine_link | 4 partitions (production's size) |
|---|---|---|---|
| The whole type (9919e1f) | 3 | .694, .580 | .686, .523 |
| Circles, one for 8,000 nodes | 3 | .687, .588 | .691, .573 |
| Circles, one for 2,000 | 3 | .684, .591 | |
| Half and half, one for 4,000 | 2 | .691, .586 | |
| Half and half, one for 2,000 | 2 | .691, .589 | .689, .561 |
| Half and half, one for 2,000 | 1.5 | .691, .586 | |
| **Half and half, one for 2,500, more guests (0d6eee1)** | **1.5** | **.693, .584** | |

Circles alone lose `link`, since nothing then holds communities apart. The mixture matches the old scores with half the
training. The size of a circle hardly matters between 1,000 and 8,000, and yelp and blogcatalog do not notice circles.

## What training could not do

`link` on market 300e6 was .808, against an aim of .82. It stayed between .807 and .809 with a third stitch, weaker
whitening, half the training, a tenfold change in the frame's training, frozen guest anchors, and more weight on
strangers. Guests at 60% of a partition gave .812 for a fifth more training. The cure lay in [the stitch](exchanges.md).
