# A reference, and tests that notice

A review removed five parts of the method, one at a time, and the tests missed three: the halo, the crowding bias, and the large-graph
weighting of negatives. The pinned digests would now fail for all five, but they fail for an improvement too, and are then pinned again.
Nothing said what the right answer is. Nor could a newcomer find the method: it is spread over kernels that sample, round and prefetch.

## The reference

[`reference.py`](../reference.py) is the method on a dense matrix: an exact softmax, floats, exact degrees, and every landmark an anchor.
It has about 180 lines of code, and 100 more of comments and space. It imports nothing of ours, so that it can be read alone. It therefore
repeats some constants of `tuning.py`, and a test compares those. It leaves out weights, relations, time, continued nights and the re-cut.

`tests/test_reference.py` gives both the same market: 1,600 shoppers and 800 products on a torus of tastes, in four partitions. Planted
communities would be too easy, since a cut can follow them. Each figure is for three markets, each with its own seed.

| | The reference | The pipeline |
|---|---|---|
| Recall@20 with the bias (popularity alone has .09 to .10) | .603, .578, .610 | .612, .589, .615 |
| Recall@20 by cosine alone | .482, .468, .488 | .497, .484, .509 |
| Mean cosine of the ends of an edge | .619, .626, .624 | .624, .630, .626 |
| Correlation with the reference, of the cosines of all pairs | | .969, .969, .968 |
| ... and of the biases | | .995, .995, .995 |

So sampled negatives, a byte a number and four bits between rounds cost nothing here. The graph is too small to try the weighting of negatives.

We had hoped that this one test would catch most mutations. It does not. On this market, recall falls by under 2% without the damping,
the masses, the echo or the smoothing, which is about what a seed does. Only the frame's whitening (−9%) and the temperature (−17%) stand out.
Limits that tight would fail at every change of tuning, so each of those parts has a small test of its own instead.

## The mutations

`python -m benchmarks mutations` applies each to a copy of the source. A general tool would mutate every operator, and each mutant costs
seconds of compiling and up to minutes of tests. So the list is chosen by hand, and each entry names the tests that should fail.

"Before" is dcb6a66. There each mutant met `tests/method`, four files of `tests/pipeline` (meaning, degrees, thin overlap and weights), and
the file that seemed likeliest to catch it. The whole suite might have caught a few more.

| Before | Mutations | Now caught in |
|---|---|---|
| Survived | No crowding bias; no large-graph weighting of negatives | `test_meaning`, `test_training` |
| | Arcs to hubs are not damped; negatives ignore popularity; no smoothing | `test_neighbours` |
| | Two of the four stitches are thrown away | `test_stitch` |
| | **The rotation is not applied to the saved vectors**; a re-cut passes if one half does | `test_gate` |
| | A broken vector is published; the vectors are not counted | `test_publish` |
| | A continued night forgets where nodes were | `test_nights` |
| | A changed node starts where it was | `test_incremental`, by a test that was there already |
| Caught by luck | No halo; a leaf's echo counts in full | `test_meaning`, `test_neighbours` |
| | The frame is not whitened; the temperature never moves | `test_reference`, `test_temperature` |
| | A retry draws other negatives | `test_publish` |
| Caught | Held-out anchors are told their targets, or join the fit; the gate drops either of its two tests | `test_gate` |
| | The last check never refuses; the cut ignores prices; held-out edges are trained on | `test_inspection`, `test_cut`, `test_holdout` |
| | No popularity in the bias; nodes with few edges are pushed in full; weights are not tempered | `test_degrees`, `test_training`, `test_weights` |

So 12 of 27 survived, and now none does. The list takes about six minutes of CPU. The rotation had been tested only in a run without a stitch,
which publishes by another path.

"By luck" means that a test about something else failed, such as the one on seams from a random start, which passes only narrowly.

The test that we would least like to lose gives the held-out anchors wrong targets. The error must rise over the threshold, and the saved
vectors must not change by a bit. That is the whole meaning of "held out".

**One more mutation was dropped, because we could not show that it does harm.** Without the blend that opens the stitch, the market's recall
was .612, .588 and .619, against .612, .589 and .615 with it. On three graphs of communities, the share of a node's fifty nearest that are in its own
moved by +.003, −.002 and 0. These graphs are small. If the same holds on large ones, the blend should go.

## The quick tests

`scripts/check -m quick` runs 829 tests, which took 63 s in five processes on a busy machine. `tests/conftest.py` marks them by folder, less the slow files and any test that
needs a cluster or a bucket. A new file in such a folder is quick until someone lists it. They took 270 s until `scripts/check`
gave BLAS one thread in each process.

## One support package

The pipeline's tests imported `benchmarks/`, and two benchmarks imported `tests/`. What they share is now in `support/`, and an import contract
keeps them apart. The tests of the benchmarks themselves are in `benchmarks/tests/`.

## A test that failed only on a machine that had just started

A log's client took 0 on the monotonic clock for "never listed". That clock begins at boot, so `test_late_requests.py`, in which a listing stays recent for ten minutes, failed in a machine's
first ten. With the real half second no user could meet it. "Never" is now minus infinity. `unshare --time --monotonic` shows it on any machine.
