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

**What is not known.** The fit was not run above 1.6 M nodes here. It serves overall recall, so it will still hide the best sellers if
that is what finds the most edges.

## Re-ranking by co-purchases: not built

A study had gained 3% on Gowalla by re-ranking the best 200 with 100 neighbours of each item. That score is a root of a sparse sum
over the user's history, relative to the other candidates. It is no dot product, so no vector database could give the same answer
from an export, and we did not measure it again. The nearest thing that is a dot product adds the mean of all the user's items to
the query. On gowalla-val that loses: .209 without it, .207 at half weight and .203 at full weight.
