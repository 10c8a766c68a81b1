# Night after night

A run continues the last: returning nodes start from their saved vectors, and train briefly. `benchmarks/nights.py` sets each
night beside a fresh run; docs/quality.md has its tables. The first version passed on the market, with a cosine of .99. All
four faults below showed only on real graphs or after many nights. Figures are from single runs.

**1. The same graph was taken for another.** Ids do not show that tonight's graph is last night's, so we test whether last
night's vectors suit tonight's links. The test was a gain in mean cosine of over 0.1. Blogcatalog failed it on two of the four
nights that we looked at, and its space turned (cosine .03). It now counts how often a link joins nearer vectors than a chance
pair does, without the types' means: .45 to .87 for related graphs, -.004 for a market with another seed and the same ids. The
threshold is 0.2. An unrelated graph gets the very digest of a fresh run.

**2. Training the frame again wore quality away.** Yelp's `community` at night 10, from .425:

| | |
|---|---|
| the frame trained in full each night | .341 |
| a quarter as long (the first version) | .388 |
| a quarter, and a new cut each night | .396 |
| a quarter, and a fifth of a fresh start mixed in | .366 |
| the frame held | .407 |
| **... and returning nodes at half the rate, for fewer pairs** | .429 |

We had guessed that partitions drift apart and need a firmer frame. It was the reverse: landmarks that have been trained on
their real edges are better than their links can make them. Now only new landmarks move, which also spares turning the frame back.

**3. The vectors grew.** By night 30 on blogcatalog the median length had gone from 3.5 to 10.7, and the length of the mean from
1.3 to 9.1. The worst alignment error was .69 at night 27, on its way to a refusal. Strangers push and are never pushed, so all
vectors creep one way. Each night now takes off a tenth of the mean and 4% of the length: at night 30 the two are 3.5 and 1.0,
and the error .33. Taking off a fifth of the mean alone left the lengths growing (4.4).

**4. Judges forgot.** The gate's judges start at random, and a short night cannot teach them again. A returning judge is still
judged, but saves last night's vector. Blogcatalog's cosine at night 30 rose from .927 to .959.

## Cost

- Training is a tenth of a fresh run's, plus three times the share of new nodes. New nodes are drawn as often as in a fresh run.
  On the market their `link` is within about .01 of a fresh run's; on the real graphs it is mostly above.
- The cut starts from last night's and votes once. The plan stays the same: in the earlier rounds a shard just bids for where its
  nodes were. The sketch decides this, so an unrelated graph, another number of partitions, or over 10% of new nodes gets all the rounds.

On 20 M edges a continued night took 0.53 to 0.58 of a fresh run's CPU time. Then a fresh run's training was halved (0d6eee1), and
the ratio is now 0.74 to 0.82 in four runs, so **the aim of a half is missed**. In one of them, in CPU seconds:

| | index | frame and cut | pack | train | stitch and publish | all |
|---|---|---|---|---|---|---|
| fresh | 18 | 11 | 5 | 33 | 14 | 80 |
| continued | 20 | 7 | 5 | 15 | 12 | 59 |

It trains 12% of the pairs, so most of its 15 s goes on what surrounds them: the start, the circles, the fit and the gate. Even with
no training step the ratio would be 0.56, as the other steps read the whole snapshot on any night. A half needs an index that takes
only the night's changes.

**Not handled.** The share of training follows new *nodes*. A night that rewires many edges among old nodes, but not so many as
to look unrelated, gets the short training; `--fresh` is the way out.
