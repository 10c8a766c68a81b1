# A bias bounded by degrees

**The problem.** [Best sellers filled every list](bugs/js3-best-sellers-filled-every-list.md) of a graph of 3.4 M edges, at the temperature that [was meant to cure that](best-sellers-in-a-huge-graph.md) at 10 B.
The bias grows with the ratio of two degrees, a cosine cannot pass 1, and the fit could only make the bias warmer.

**What each bias finds.** Recall@20 of the same vectors, in single runs. L is with the lift. The niches are js3's, at a fifth of its size.

| | .001 | .03 | .06 | .075 | .09 | .03 L | .06 L | .075 L | .105 L | .12 |
|---|---|---|---|---|---|---|---|---|---|---|
| Niches and 25 best sellers, own sample | .710 | .728 | **.741** | .731 | .683 | .322 | .324 | .327 | .332 | .382 |
| One catalogue, own sample | .251 | **.260** | .256 | .242 | .228 | .221 | .243 | .234 | .211 | .199 |
| ... 1,500 of its real users | .122 | .150 | .175 | .180 | .185 | .172 | **.187** | .185 | .186 | .183 |

**The choice.**

1. Seven strengths without the lift join the eight with it. The weakest is .001 and not 0, since a source without edges is ranked by the bias alone.
2. The start is the warmest at which the 20th best seller leads the median edge's target by at most 0.42, and [the 5th](bugs/lg3-nineteen-best-sellers-escaped-the-bound.md) by 0.6, with the lift if any allows that. It needs only a count of nodes by degree, so it also serves a relation with few test edges, or a run with none.
   At 10 B rows, .045 was near the best and .06 was not, with a ratio of about e^7.5. That night was not run again.
3. If plain cosines lead the fitted strength by two standard errors, the next weaker one is taken, until they do not.

| Not chosen | Why |
|---|---|
| The sample's best, once plain cosines win | They win on one catalogue, whose added users copy the real ones. Its best would cost the real users a fifth of their recall |
| A bound by the held-out edges' cosines | It says nothing where a relation has few of them |

**What is left.** A loss to plain cosines of under two standard errors stays. No stored form changes: a relation that is not lifted has no count of edges, as before.

**What it gives and costs.** js3's graph goes from .326 to .735, where plain cosines have .706. Gowalla, its 14 copies, Yelp, BlogCatalog, the fewer words and a lake of 3 M rows fit what they did.
One catalogue cools to .075, and goes from .1872 to .1867. Ranking the test edges takes about .1 CPU s more, of 12, on a continued night of that lake.
