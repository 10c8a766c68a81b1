# A gate that chooses its evidence before training

**The problem.** The gate missed damage to anchors that were few ([m9](bugs/m9-few-anchors.md)) or alike ([n6](bugs/n6-a-loose-crowd-was-refused.md)), and refused three kinds of sound night
([m9b](bugs/m9b-few-landmarks-refused-sound-nights.md), n6, [m13](bugs/m13-leaves-that-form-communities.md)). Each earlier fix had added an excuse to the test of the held-out anchors, until it had six ways out.

**The cause.** That one test answered two questions: whether the partition had kept to its frame, and whether the frame agreed with the landmarks' links. The second was the only sign of scrambled anchors.
But a sound frame may disagree with its links too, and a few scrambled anchors need not.

**The design.** Each question now has its own test.

1. *Is this the frame?* Each frame vector is written with a hash of its landmark and its signs, which the gate checks. A scramble is an error of identity, and no geometry is needed to see it.
2. *Has the partition kept to it?* `pack` holds out only anchors that their links put in place in the frame itself. A re-cut fixes the anchors at the frame, so a sound one passes this test by construction, and the excuses are gone.
   On ordinary graphs these anchors still show a scramble with the seals switched off, and a test says so.
3. *And if the landmarks are too few to hold any out?* The ordinary nodes are the evidence. Each keeps a trace of its start, which was in the frame's space. The old test looked for that trace too, but hubs that belong nowhere repel
   the whole partition, and that one direction swamped it. With the means taken off, such sound partitions scored 59 to 72 standard errors where they had scored −1.1 to 1.5, and turned ones 2.2 at most.
   If the nodes have not turned, the anchors must not have strayed, which catches anchors of rank 8.

Probes of arcs to anchors fail a partition only where anchors are held out. A hundred hubs that belong nowhere had otherwise scored .90 in a sound one.

**Results.** Each row is of random graphs with two nights each: 30 before, and 60 after, of which those are the first 30. Damage was done to the first attempt at two partitions of each night.
"After" was measured before the last paragraph's rule and the last two fixes below.

| Graphs | Sound nights refused: before, after | Scrambled anchors passed | Anchors of rank 8 passed |
|---|---|---|---|
| Crowds that share 2 to 12 hubs | 0 of 60, 0 of 120 | 70 of 120, 0 of 240 | 21 of 120, 0 of 240 |
| Leaves that form communities | 5 of 60, 0 of 120 | 0 of 95, 0 of 208 | 1 of 95, 0 of 208 |
| Hubs that belong nowhere, with 3 to 59 landmarks | 7 of 53, 0 of 120 | 65 of 92, 30 of 240 | 68 of 92, 0 of 240 |
| Other graphs with 3 to 50 landmarks | 0 of 60, 0 of 120 | 113 of 120, 0 of 240 | 90 of 120, 0 of 240 |
| The 15 awkward shapes | 0 of 60, 0 of 120 | 24 of 78, 6 of 166 | 21 of 78, 0 of 166 |

In the 30, the scramble gave each anchor a vector with a cosine of .9995 or more to its own, so it was no damage. The 6 were not looked into; in an earlier sweep they were stars, whose frame is one vector.
On gowalla, yelp and blogcatalog with the usual landmarks, 64 anchors are still held out, and the worst sound error is still .38. With one landmark in 200, gowalla holds out 52 or more,
yelp 0 to 25, and blogcatalog none.

**What failed.**

- Holding out only anchors whose links have a mean cosine of .25 with them left yelp with none on a continued night, at one landmark in 200. It is asked only of hubs, whose error in a sound partition was otherwise .70.
- Calling an anchor astray if it is far from its frame vector retrained a sound star, whose leaves rightly go to their hub. So it must be far from its neighbours too.
- Letting the rotation bring back any turned partition passed those with a dozen anchors, which bring back a dozen directions. The fit must now pin down 32.
- With `effort = 16` and few landmarks, nodes forget their starts, and 5 of 60 sound runs were refused. A re-cut now has an effort of at most 1. One was still refused, and 1 of 120 at the usual effort:
  their nodes had started at random, out of the frame's reach. A partition with only such nodes is no longer judged so. Leaving them out of every sample
  retrained 10 of 90 sound partitions, since in a tree the frame reaches only a handful. Now either sample may pass, and none of 150 was retrained.
- A floor under the number of landmarks was not tried again: `nodes_per_landmark` exists to force a share.

**What it gives up.** A frame that is wrong at its source, and so the same in every partition, used to fail the held-out anchors. Now it holds none out, and is left to the stitch's tests and the run's score.
It cannot be told from a sound frame that has gone stale, as in m13.

## A second reader

Thirteen kinds of damage, most of them new, were carried through to publication on six small graphs, on both nights, before and after this design.

- **A continued night with a wrong frame was published, and had been refused.** With the frame's vectors shuffled, or last night's looked up under the wrong rows, a sample of blogcatalog had a cosine of .85 with the sound night,
  and a reciprocal rank of .483 against .502. That frame can be told from a stale one after all: a stale frame still has last night's vectors, and a partition receives its own nodes' directly. The gate now compares the two.
- On a fresh night a frame of noise still passes. It cost 1% of that rank, and a frame of two directions 3%, on graphs so small that the stitch can mend nearly anything. It was not tried on a large one.
- With 85% of one partition's nodes turned, the old gate refused two of twelve nights, and the new one two others. Those that it published lost under 1.5%.
- Anchors that were noise or turned passed the old gate where the landmarks were hubs, and are now refused.

## The frame of a fresh night

Each round of the diffusion is now judged by the task that writes it, on up to 1,024 landmarks, as they are read back. They must lie near the mix of the vectors that they are linked to, and keep half of its directions.
That is true of any graph, since it asks nothing of the graph's structure. A refusal is tried again on another machine, so a faulty one costs only time.

On 15 shapes at 6 sizes, with 3 to 7,756 landmarks, sound rounds scored at most .42, against the threshold of .85. A last round of noise scored .87 or more, except .79 in two graphs of three landmarks or fewer. Frames of two directions scored .80 or more, and passed only with a handful of landmarks.
A shuffle passed only where the landmarks have nearly one vector.

Judging only the finished frame by its links was not built: a frame that has collapsed agrees with them perfectly, as a star's does. Comparing offsets from the mean, in place of whitening the sample, passed the same sweep,
but by arithmetic it scores about .7 on two tight clumps, which is too near.
