# Trusting popular neighbours

**Problem.** Cleora found the market's communities better than we did, .896 against .886. Every fixed cure [had harmed a real graph](rarity.md), since the market's
best sellers belong to communities and gowalla's hardly do.

## A graph can say which it is

Under a von Mises-Fisher distribution, a neighbour at a mean cosine of *c* is evidence of strength *c* / (1 − *c*²). We measured that by the head's degree, after the third round,
and divided it by the damping that we had tuned, *d*^−0.27. Each row is relative to its first band.

| The head's degree, about | 14 | 50 | 200 | 750 | 3,000 | The hub |
|---|---|---|---|---|---|---|
| Gowalla | 1 | .99 | 1.04 | 1.07 | | |
| Yelp | 1 | .99 | 1.00 | 1.06 | 1.19 | |
| Blogcatalog | 1 | .96 | .94 | 1.10 | 1.19 | |
| Fewer words | 1 | .80 | .73 | .73 | .75 | |
| Gowalla-14 | 1 | 1.04 | 1.20 | 1.39 | | |
| The market | 1 | 1.18 | **1.56** | **1.92** | **2.08** | .36 |

So the measure finds the tuned exponent by itself on three real graphs, and tells the market apart.

## What to do with it

Single runs with seed 0. The noise is about .001, and .005 for the communities of yelp and blogcatalog.

| | Market: community, link | Gowalla-14 | Yelp | Blogcatalog: community, link |
|---|---|---|---|---|
| As it was | .8863, .7140 | .1881 | .476 | .308, .148 |
| Arcs weighted by that ratio | .8923, .7155 | **.1853** | **.465** | **.301, .143** |
| ... and the negatives too | .8915, .7163 | .1879 | | |
| ... and smoothing by twice the lead of a node's neighbours over its own ratio | .8978, **.7073** | | .468 | **.303**, .146 |
| Only the excess over *d*^−0.2, and four times that lead | .8961, **.7083** | | .476 | .309, .146 |
| That excess to the power 1.5, and the usual smoothing times its cube | .8938, .7128 | | | |
| **Kept:** its square, and from the third round on | .8926, .7141 | .1878 | .473 | .309, .146 |

- **Weighting only the arcs puts popularity into the cosines.** That, and not the weights themselves, seems to be what gowalla-14 had minded in rarity too.
- **A hub that is trusted draws its neighbours nearer, and so earns more trust.** Blogcatalog's went from 1.19 to 1.59. Hence the margin, and the limit at no damping.
- **.896 is within reach, but only at the price of `link`**, which then misses its floor. A dozen shapes of smoothing all lay on or under the line from .892, .715 to .895, .712. We stopped where `link` does not fall, so **Cleora's score is still missed**.

The market's `fine_link` rose from .597 to .601 and its `seam_label` from .919 to .927. A run's own recall of 10,000 edges rose from .270 to .273 on `synth`, and from .216 to .219 on its lake.
**Only generated graphs are known to gain.** Our real ones get a trust of 1, or nearly. The constants were chosen with these scores in view.

The market of 300 M edges rose from .8977, .8365 and .5911 to .9045, .8390 and .5955. **One score is lower, and we do not know why.** Gowalla-50 has .1904 when fresh and .1879 after ten nights,
where an earlier trainer had .1935. Trust is a suspect, since a cold graph's cosines fall slowly. So are the longer steps and the resampled negatives. Gowalla-14 gains over its ten nights.
