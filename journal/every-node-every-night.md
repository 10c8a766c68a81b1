# Every node, every night

**The problem.** The usual night trained only the nodes that had changed or were due. `referee/takeover.py` makes groups of old accounts
suddenly buy the same things. Of a member's ten nearest, .42 were its fellows on a fresh run, and .001 after such a night. There was also a
*full* night, which gave .30. It was a third way to train: it gathered last night's neighbours, had no halo, and had a start of its own.

## A fresh night with another start

The full night is now the fresh night's own plan, on last night's frame. That removes an exchange. What remained to choose was where a
partition's nodes start, and how far they may move while it trains alone. These are single runs on gowalla in 16 partitions, with the
trainer of 2985486. The variants were patches in a working copy. "Takeover" is the share of a fresh run's score, and must reach 0.7. The
cosine is to the night before, and must reach 0.9.

| Start | Takeover, cosine | ... with one landmark in 200 |
|---|---|---|
| From the frame alone | .76, .943 | 1.05, .706 |
| Every returning node where it was | .74, .944 | .98, .814 |
| ... and 3 steps alone at a rate of 1, in place of 11 at 1.4 | .65, .967 | .82, .935 |
| ... and 1 step at a rate of 0.1 | .43, .973 | .55, .954 |
| Changed nodes start anew, and the others at 0.3 of the speed | .73, .964 | .95, .889 |
| **... at 0.05 of the speed** | **.73, .971** | **.88, .948** |

With one speed for all, stability is paid for with blindness. The signatures tell which nodes have something to learn, so those get the whole
training, and the rest wait for the stitch, where they see all their arcs. We took 0.06. With the trainer that finds its own temperature
(2d69478), the referee gives .430 and .425 under two seeds, where a fresh run has .476. The cosine is .965, and .955 with one landmark in 200.

**Wrong guesses.** We expected last night's frame to be what held a ring back, so we made changed landmarks forget their places too.
The score went from .306 to .310. And we expected that the default share of landmarks would show whether a night is stable. It hides the
problem: a quarter of gowalla's nodes are then in the frame, and even a start from the frame alone has a cosine of .94.

**What failed.** A full night starts from nothing if last night's vectors do not suit tonight's links. Once that test ran every night,
an unchanged clique, star or dense random graph failed it, since no vectors suit those. It now applies only if the signatures say that most edges have changed.

## Erasing

A node that lost all its edges was never stale, and on a full night nothing moved it. Now any changed node starts anew, and a landmark that
has lost most of its edges is left out of the frame. Of 40 erased shoppers' 400 nearest products, 288 were their purchases before, 1 after
the next nights, and 4 after one in other partitions. We did not count such a node as new, because the drift that holds a wrecked night is measured on returning nodes.

## Hubs

A lane of a signature was the least of 15-bit hashes, which is 0 for nearly any node with 100,000 edges. It now has 31 bits, and eight steps to an octave in
place of sixteen. By arithmetic, two unrelated sets then agree in a lane one time in 45, where they did one time in 90.

## The incremental run

It trains the new and the changed, and nobody has a turn. The gate used the nodes whose turn it was as anchors, so each partition now trains
about 256 unchanged *controls*, and discards their vectors. It shares the full night's members, its choice of held-out anchors, its gate and its publishing.
It keeps its own cut and its own gathering of neighbours, because its whole gain is that the other nodes' arcs never move.
It scores .004 on the takeover. `refresh_nights` is still accepted, so that an old home's settings can be read.

    python -m benchmarks nights --edges 4e6 --seed 3 --nights 10 --every 5 --sources 15000 --partitions 16 [--incremental]

| Ten nights, at 4d30587 | Recall against fresh | Least cosine | Arcs trained | CPU s, against a fresh run's |
|---|---|---|---|---|
| Full | +1.1% ± 0.4% | .957 | All | 17 to 21, against 17 to 19 |
| Incremental | -0.1% ± 0.4% | .993 | 12% | 4, against 15 |
