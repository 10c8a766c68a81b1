# k38: floors that are missed (open)

**Found by** a review of the project's own records.

**How it shows.** The market of seed 41 misses `link`, the large market of seed 101 misses two floors, and so does words. We asked whether a bug is behind them, and tuned nothing.
All runs are of 6ea31494. On the way, a floor that had held turned out to be lost, and [that was a bug](k38-growth-was-taken-for-erasure.md).

## The market of seed 41

| | `link` (floor .710) | `community` (.885) | `fine_link` (.590) |
|---|---|---|---|
| 32 partitions, training seeds 0 to 2 | .7091, .7090, .7088 | .8904, .8898, .8909 | .6006, .6003, .6004 |
| One partition | .7105 | .8842 | .5967 |
| The market of seed 0, in 32 | .7141 | .8925 | .6010 |

- **It is not the training seed.** Three lie within .0003.
- **That graph's exam is harder.** A ranking by the planted labels alone, with no vectors, scores .5994 on the market of seed 0 and .5943 on this one. That gap is .0051, and ours is .0050.
  The standard error of `link` over its 100,000 edges is .0012, which is more than the miss.
- **The cut costs .0014.** One partition just meets this floor, and then misses that of `community`.
- **No class of nodes carries the miss.** By the lesser degree of a held-out edge's ends:

| | 1 or 2 | 3 to 5 | 6 to 10 | 11 to 30 | More |
|---|---|---|---|---|---|
| Seed 0 | .438 | .586 | .666 | .708 | .733 |
| Seed 41 | .428 | .578 | .654 | .703 | .729 |
| ... in one partition | .424 | .573 | .651 | .703 | .732 |

Edges inside a community score .946 in 32 partitions and .943 in one, and those inside a department .397 and .390. Only edges between departments gain from one partition: .415 against .429.
By the source's partition, edges inside a community score from .871 to .966, with a median of .951. With seed 0 that is .914 to .961, and .951. We did not look into the lowest.

So we found no bug. The floor lies within the spread between generated graphs, and near what this method reaches without a cut.

## Words

The floor of .413 is what ALS scored on one machine's files. The .3977 is of other files, on which ALS scores .390. A third set, from `/usr` and a virtual environment (1.35 M nodes, 10.5 M edges), gives us .4418.
So the choice of files moves the score by three times the miss. [Seeds](../resampled-negatives.md#two-losses-that-this-trainer-was-blamed-for) move it by up to .008.

## Not measured again

- The large market of seed 101. Its misses are .0023 and .0013, with an earlier trainer. [The next one](../trusting-popular-neighbours.md) gained .0068 and .0044 on seed 0, so they may have gone.
- Gowalla-50's fall over ten nights, whose cause is still unknown. It keeps its floor.
- [The lift's cost on Yelp's worst seed](../the-lift-and-the-worst-seed.md), which rests on five users.

**Test.** There is no expected failure, since the smallest of these graphs takes minutes or may not be distributed. `python -m benchmarks nightly --edges 20e6 --seed 41 --partitions 32` scores that market against its floors.
