# The bias in a huge graph

This law has since given way to [a fit](fitting-the-bias.md).

**Problem.** The first run of 4 B edges with the contrastive trainer passed every gate, and scored itself at a Recall@20 of **.082**. The same
generator gave .211 at 300 M edges, and about .26 at 20 M. No quality floor could have shown this: those that use the bias are on graphs of
under 100,000 nodes, and the market's use the cosine alone.

**How we knew where to look.** Recall for targets with over 4,096 edges had not fallen (.54 against .51), while for those with 64 to 255 it went from
.19 to .05. So the top 20 were full of best sellers. The bias was τ ln(1 + degree), which gives a product with 100,000 edges 0.9 more than one with 100.
That is more than any cosine can make up. The formula is right only if the cosine, divided by τ, is the logarithm of how much likelier a neighbour is than a
stranger. But that ratio grows with the graph, the cosine cannot pass 1, and training deliberately treats a huge graph as one of a few million nodes.

**What we tried.** A throwaway patch ranked one run's 10,000 held-out edges in several ways. These are shares of the edges found, each ± .004:

| Bias | 300 M edges | 4 B edges |
|---|---|---|
| As it was | .204 | .086 |
| Times 0.8 | .228 | .182 |
| Times 0.65 | .233 | .221 |
| Times 0.5 | .238 | .225 |
| Times 0.35 | .243 | .232 |
| Times 0.2 | .245 | .238 |
| The degree's term times 0.5, and the crowding's whole; or left out | .237; .237 | .226; .225 |
| Degrees capped at 300 | .216 | .206 |
| Times 0.8, and capped at 1,000 | .225 | .212 |

So the vectors were as good at 4 B edges as at 300 M, and only the bias was wrong. At 1 M edges the same patch favoured the whole bias: .271, against .223 for half.

**Choice.** The bias's temperature *T* falls with the number of nodes *N*: 1/*T* = 1/τ + ln(*N* / 10⁶) / 0.6. That is, a typical gap of 0.6 in cosine must stand for
one more factor of *e* each time that the graph grows by that factor. It gives 0.64 of the old bias at 300 M edges, 0.47 at 4 B and 0.39 at full size, and leaves graphs of up
to a million nodes as they were. The 0.6 is a judgement, made with the table in view.

We did not take the table's best, 0.2. Popularity within a niche means little in this generator, and much in real graphs such as Gowalla. A cap
would have made all popular products equal. Letting each run choose its factor on its held-out edges would adapt to any graph, but would spoil the score that the run reports.

**Wrong guess.** We had taken floors on small graphs, and the market's scores by cosine, as proof that the method holds at any size.

**What is not known.** We have no real graph of more than a million nodes, so the law is checked only on the generator. Exports carry the degree, so a team can rescale the bias.
