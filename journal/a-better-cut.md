# A better cut

**The problem.** The cut separated 43% of the arcs of 50 *disjoint* copies of gowalla. What it costs is the distinct pairs of a partition and an
outside neighbour, because every round of the stitch gathers a row for each. A cell such as `.437 / 1.60` gives the share of arcs cut, and
those rows for each node. Figures are single runs, and seeds differ by a few per cent in the rows. "Tiles" are copies of gowalla.

## The prize

| Graph, partitions | Ours | 30 more votes | METIS | Recall@20, ours | ... on METIS's cut |
|---|---|---|---|---|---|
| 50 tiles, 64 | .437 / 1.60 | .064 / .37 | .024 / .17 | .181 | **.193** |
| 14 tiles, 32 | .430 / 1.64 | .131 / .77 | .080 / .47 | .185 | **.192** |
| words, 64 | .750 / 1.87 | .641 / 1.39 | .615 / 1.23 | .413 | .415 |
| gowalla, 64 | .588 / 5.50 | .531 / 4.94 | .531 / 5.09 | | |
| `synth` 40 M, 64 | .401 / 7.12 | .367 / 6.67 | .352 / 6.22 | | |
| market 20 M, 32 | .418 / 4.43 | .415 / 4.40 | .423 / 4.44 | | |

So all the recall that the tiles lost was in the cut. The generators' traffic is mostly their random edges, which no cut can keep.

## The cause

Landmarks were linked if they shared a neighbour. In a bipartite graph that links shoppers to shoppers and products to products: 98.6% of the tiles'
links joined one type. **The frame was two frames**, and each side of a market was seeded into partitions of its own. The seeds cut 8% of the links
within a type, and 87% of the others. The votes then made the two sides swap places. An arc between two landmarks had counted as one co-occurrence, and
so seldom became a link. Strengthening the few that did, as we had, came too late.

## What we changed

- **An arc between landmarks counts as 16 co-occurrences.** That alone takes the 50 tiles from .45 to .08. Anything from 8 to 32 did about as well, and
  so did weights in proportion to the degree, or places kept for arcs among the links. Both need more code.
- **A node that has heard no vote casts none.** It used to vote for a random partition (.08 / .73 became .07 / .50). The centre of a component without
  landmarks still does, and since the others are silent, it need no longer be pinned.
- **Prices follow the excess load at a falling rate.** The old search grew and shrank a step for each price. On words, whose leaves bid all alike, it
  left a partition with .55 of an even share once it started from zero. The new one gives .86, at lower prices, and carries nothing between rounds.
- **Seven blurs and four votes**, where there were three of each. See the wrong guesses.

| Removed | Why |
|---|---|
| Links both ways: a step, a shuffle, and the sampling of links to hubs | A landmark's own 32 links cut as well, and a piece has half as many arcs |
| Regions, each bisected by a task: two steps fewer | One task fits all the planes to 64 landmarks a partition. For 1,024 partitions it takes 0.3 s |
| Three of nine diffusions | A blur gains as much as a diffusion for the cut, and no score fell |
| A step to place new landmarks | The first step can gather last night's vectors itself |
| The gain for links between types, the shards' suggested prices, and threads | Nothing measurable. No task of the frame takes 0.4 s at 4 B edges |

The frame takes 20 steps where it took 23, and on a continued night 15 where it took 16. The cut takes six, where it took five. The code is a third smaller.

## Results

The trainer and the bias changed meanwhile, so the scores are not all the cut's. With one trainer and the first version of these changes, 14 tiles
of gowalla-val went from .197 to .207, and words from .480 to .488. The table is of aabd583. After it, only the landmarks' votes changed, from two to four.

| Graph, partitions | Before | After | Work | Gate: median, worst | Recall@20 |
|---|---|---|---|---|---|
| 50 tiles, 64 | .437 / 1.60 | .089 / .41 | .89 to 1.08 | .05, .07 | .1908 |
| 14 tiles, 32 | .430 / 1.64 | .171 / .95 | .88 to 1.08 | .13, .16 | .1882 |
| words, 64 | .750 / 1.87 | .716 / 1.73 | .88 to 1.07 | .38, .50 | .4366 |
| gowalla, 64 | .588 / 5.50 | .558 / 5.26 | .90 to 1.06 | .21, .38 | .1913 |
| ... one landmark in 200 | .729 / 7.68 | .693 / 6.42 | .90 to 1.06 | .20, .27 | .1854 |
| yelp, 16 | .654 / 4.13 | .662 / 4.26 | .90 to 1.06 | .21, .26 | |
| blogcatalog, 8 | .718 / 4.32 | .758 / 4.36 | .96 to 1.11 | .26, .28 | |
| market 20 M, 32 | .452 / 4.93 | .432 / 4.51 | .89 to 1.08 | .18, .22 | |
| `synth` 100 M, 32 | .366 / 5.68 | .340 / 5.40 | .91 to 1.07 | | |

Yelp and blogcatalog are cut a little worse, and meet their floors. The gate's worst sound error rose from .38 to .50 on words, and from .27 to .38 on gowalla.

## Wrong guesses

**That fewer barriers were the aim.** The version of cf8e0b8 had a frame of 14 steps: three blurs with the diffusion's own weight, and two votes.
A simulation said that it cut `synth` as well as before. On real machines, at 1 B edges, it gathered 16% more rows. We never found why the simulation
differed. A step of the frame costs about a four-hundredth of the night, and on slow links so do 0.6% of the rows, so most steps earn their place:

| `synth` 100 M, 32 partitions | Rows for each node |
|---|---|
| Three blurs with an own weight of .5, and three votes | 6.49 |
| Five blurs with .1 | 5.62 |
| ... and four votes | 5.56 |
| ... ... and a fifth vote; or nine diffusions; or **seven blurs** | 5.45; 5.47; **5.40** |

**That two votes among the landmarks would do.** They do on every graph that one machine can hold, which is the same trap as
[before](the-frame-in-pieces.md#which-rounds-can-go). With a million made-up landmarks, two votes leave .097 of a community's pairs apart, three .052 and four .032.

## What else lost

These were simulated, on ten graphs.

| Idea | Result |
|---|---|
| Carry a node's last votes over, in place of pinning the higher degrees | Better on tiles and words, and 3% to 4% worse on gowalla and yelp |
| Pin nobody in the last round | Fewer rows, but more arcs cut, since the sides lie apart |
| Pin by a coin | Worse on most graphs |
| Weigh a vote by its voter's own bid, or damp it by degree | Mixed |
| The landmarks choose at the last round's prices, which saves a step | Partitions of .02 to 3.7 of an even share |
| More blurs in place of the landmarks' votes | Cuts a third more of the links among 170,000 landmarks |

Words is still far from METIS, and 14 tiles have twice its rows. Each further vote would gain about 2% on `synth`, and far more on the tiles.
