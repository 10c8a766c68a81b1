# Best sellers in a huge graph

**The problem.** A fresh night of 10 B rows scored an own recall of .126, where the same generator had given .200 at 665 M and at 1.3 B. On the newest edges it was .067 against .167.
The cut and the alignment were as good as before. But the three relations with the warmest bias had fallen furthest.

**The cause.** We asked the published run for sellers. Every list had the same ones, with cosines near 0 and biases of 1.2 to 1.6. A product's own seller had a cosine of .98 and a bias of .3.
The bias is the temperature times the logarithm of a degree. A best seller's degree grows with the graph, a niche's does not, and a cosine cannot pass 1. The fit could not help, since it may only make the bias warmer.
No graph of our floors is large enough to show this, and the full size would have been worse.

**The trial.** For about 600 rows of the next day in each relation, we fetched the 100 nearest targets of each source by an exact search, and the 1,000 with the highest bias. Then we ranked those by each formula.
Nothing was excluded, so these figures are not the run's own. The temperatures are before the factor of 1.15 for recent popularity.

| Recall@20 | `searched` | `sold_by` |
|---|---|---|
| As published, at .09 and .12 | .097 | .039 |
| .075 | .235 | .378 |
| .06 | .330 | .448 |
| .045 | .358 | .487 |
| **.03** | **.363** | **.497** |
| .09, with degrees above 1,000 counted at a hundredth | .359 | .475 |
| .03, with the same | .368 | .510 |

**The choice.** The bias starts at .03 above 3 B edges, and at .06 at most above 400 M, which is what the large relations had chosen by themselves at 665 M. The fit may still warm it on clear evidence, and a cold bias [lifts](../docs/reading.md#bias-and-degree) the true best sellers by their share.
No stored form changes, and nor does any graph on which a floor is measured.

- Flattening the degrees gains about a point more, but changes the formula that readers and users' own programs compute.
- The better rule is probably to keep the temperature under 0.4 over the logarithm of the 20th best seller's degree over a usual target's. That fits every row above, and needs no sizes. It would change small graphs too, and we had no time to run their floors again.

**What is not known.** Both limits rest on one generator, on which a cold bias is always best. Real logs want a warmer one, and none that we have is this large. The step at 3 B lies between two measured sizes. The search among the products did not finish.
