# Fitting the bias

**Problem.** The bias's temperature *T* came from [a law in the number of nodes](the-bias-in-a-huge-graph.md), made on one generator. The
best *T* does not follow that number: it is low for many small markets, and high for one catalogue with as many users. All figures here
are Recall@20 from single runs, on a very busy machine.

## What was built

Half as many edges again are held out, and serve only the fit. One pass ranks every test edge at eight temperatures and by popularity,
since the cosines are nearly all of the cost. So the fit needs no second pass, and the reported score is the chosen column of the other
edges. Ranking took 2.1 CPU s in place of 1.4, of about 50, on `synth` with 20 M edges.

Each shard now ranks its own nodes. The separate *scorers* saved 0.6% of production's CPU by arithmetic, and needed a table and a
shuffle of their own. `publish` no longer knows of test edges.

## How to choose

We ranked up to 22,000 held-out edges of each graph, drew 300 samples of the default size from them, and applied each rule. The table
has the recall of the chosen *T* on the graph's own truth file, as a share of the best *T*'s. Credit falls evenly from rank 0 to rank 40.

| Rule | gowalla-val | yelp | blogcatalog | 14 copies | ... from a wrong start | One catalogue, 50 times the users | `synth` |
|---|---|---|---|---|---|---|---|
| Keep the expected *T* | 1.000 | .959 | .925 | .988 | .904 | .998 | .977 |
| Take the sample's best | .992 | .974 | .995 | .997 | .997 | **.906** | .977 |
| It must lead by 2 standard errors (commit 96096fc) | 1.000 | .960 | .967 | .989 | .991 | **.933** | .977 |
| By 1.5, and by 1% times the square of the steps moved | 1.000 | .959 | .974 | .989 | .981 | .996 | .977 |

**Wrong guess.** We thought that noise was the danger. It is the sample's population. In the graph with one catalogue, nearly all
edges are those of the added users, who have eight each and do best at .035. The truth file asks the real users, who do best at .08.
The sample was right about its own users, and sure of it. Weighing edges by one over their source's degree did not help.
So a long move must now earn a large gain. On the other graphs the sample and the truth agree to within a step, but for `synth`,
where the sample's .1 loses 2% to the truth's .05.

**That was not enough.** On the test split of the same graph, the rule still moved from .1 to .065, and scored .174 where .1 gives .184.
So sources with 16 edges or more and those with fewer are now judged apart, and a choice must win in both groups, if each has 30 sources
in the sample. That graph then stays at .1, and 14 copies still come down from .125 to .1, though no longer to their best of .08. The
fit is now slow to move by design: it mends a bias that is far off, and leaves the last few per cent.

Relations are fitted together first, and each then moves from there by the same rule. A small relation so gets the common value.

**What is not known.** The rule was chosen on graphs of at most 1.6 M nodes. It serves overall recall, so it will still hide the best sellers if
that is what finds the most edges.

## What caution costs in a large graph

**Problem.** On real machines, `synth --edges 4e9 --seed 23 --hub-share 0.01` (211 M nodes, 1,024 partitions) scored itself at .239 with commit 6c5a4f1,
and at **.200** with commit c205b6b. Both were asked the same 2,852 edges; the standard error is .008, and best sellers score .016.
The trainer and the fit had both changed in between.

| | Fitted *T* | bought | viewed | searched | matches | sold_by |
|---|---|---|---|---|---|---|
| 6c5a4f1: the old trainer, 3 exchanges | .02 | .206 | .196 | .367 | .183 | .491 |
| c205b6b: the new trainer, 4 exchanges | .09; `matches` .075 | .165 | .162 | .311 | .152 | .491 |

**It is mostly the bias.** We ran both commits once on the same generator in 256 partitions, with `holdout_edges = 10000`, and kept every column of the exam.
Both were scored on the same 9,000 or so edges, ± .005. The commits try different temperatures, so a cell gives the old one's, then the new one's. The fit's choice is bold.

| *T* | .02, none | .035, .03 | .05, .045 | .065, .06 | .08, .075 | none, .09 | .1, .105 | .125, .12 | .15, .14 |
|---|---|---|---|---|---|---|---|---|---|
| 100 M edges, old | .236 | **.236** | .232 | .226 | .222 | | .217 | .209 | .189 |
| ... new | | .234 | .228 | .224 | .218 | .214 | **.213** | **.211** | .198 |
| 300 M edges, old | .245 | **.247** | .241 | .238 | .232 | | .227 | .201 | .158 |
| ... new | | .246 | .239 | .233 | .229 | .224 | **.219** | .210 | .179 |
| ... new, targets with 4,096 edges or more | | .000 | .000 | .009 | .048 | .204 | .330 | .430 | .539 |

| By `graphquilt evaluate`, old and new | community | link | fine_link | seam_link |
|---|---|---|---|---|
| 100 M edges | .9662, .9661 | .7838, .7826 | .6295, .6278 | .5625, .5565 |
| 300 M edges | .9662, .9659 | .8189, .8175 | .6320, .6253 | .5882, .5699 |

So at their best temperatures the two sets of vectors are within .002. The new ones are a little worse at middling temperatures and in `fine_link` and
`seam_link`, and more so in the larger graph. We did not sweep *T* at 4 B edges, so we cannot say how much of the loss there is the vectors'.

**Why the fit stays.** The grid is not at fault, but both safeguards are. The move from .12 to .03 is six steps, and so must gain 36%. At 300 M edges
the regular sources gain 19%. The casual ones gain nothing (−5% ± 5%), and a choice must win in both groups. We drew 200 samples of the default size,
and counted how often each rule chose .045 or less:

| Rule | 100 M edges | 300 M edges | One catalogue |
|---|---|---|---|
| As it is | 0 | 0 | 0 |
| Without the groups | 0 | 0 | 0 |
| Without the cost of a long move | 17 | 24 | 142 |
| Without either | 196 | 196 | 198 |

**Not changed.** Each of these rules that follows the sample on `synth` also follows it on one catalogue, where it is wrong. There the sample promises 25% more to
casual sources at .03 than at .12, and 41% more to regular ones. But the truth file scores .150 at .03, .172 at .06, .183 at .09 and .186 at .12.
The misleading sample is thus the more convincing of the two. What `synth` would gain is also paid for with its best sellers, as the first table of temperatures shows.

**Wrong guess.** We had thought that one catalogue's regular sources would speak for its truth file. They do not, perhaps because the added users copy
their edges, the held-out ones too. If so, that graph overstates the danger, and the choice should be made again on a large real graph.

## Re-ranking by co-purchases: not built

A study had gained 3% on Gowalla by re-ranking the best 200 with 100 neighbours of each item. That score is a root of a sparse sum
over the user's history, relative to the other candidates. It is no dot product, so no vector database could give the same answer
from an export, and we did not measure it again. The nearest thing that is a dot product adds the mean of all the user's items to
the query. On gowalla-val that loses: .209 without it, .207 at half weight and .203 at full weight.
