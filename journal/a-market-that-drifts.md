# A market that drifts

**Problem.** The generator's nights replaced nodes and redrew edges, but always from the same distribution. So a
continued run that learned nothing about old nodes would have looked as good as a fresh one. The table below shows it:
without drift, vectors frozen on night 0 score .231 on night 30, and fresh ones .233.

**Constraints.** Night 0 had to keep its bytes, because published scores were measured on it. And any file must still be
computable alone, with no table of nodes.

**Tastes.** A shopper who moves takes the community and niche of a randomly drawn slot, which keeps the communities at
their expected sizes. The move takes effect at once, so that a node always has one true label. At first a move redrew
all the shopper's edges, and only 68.6% of nodes kept their edges over a night, where the tests ask for 70%. Now only
the edges that depend on taste change, which gave 69.4%. We then lowered the rate at which nodes redraw half their edges
from 3% to 2.5%, which gave 70.3%. A night changes 2.5% of the edges, where it changed 2.3% before.

**Popularity.** Each night pairs up the ranks within every niche and swaps 2% of the pairs. A swap could move all the
edges of both products at once, but then a product would jump instead of rising, and we expected too many shoppers to
change every night. Instead an edge uses the ranks of the night on which it was drawn. That changes no extra edges.

**The rates** are our judgement, and are not fitted to a retailer's data. In a month about a quarter of the shoppers
change their niche, one in twelve their community, and nearly half the ranks change hands.

**Result.** Recall@20 over the whole catalogue on each night's held-out edges, by the protocol of the LightGCN paper.
The graph is `synth --edges 4e6`, the runs have the default settings of commit 037be7c, and each figure is from a single
run and about 22,000 sources. "Old nodes" counts only the edges whose ends both existed on night 0, since frozen vectors
can only miss the others. "With popularity" adds 0.1 × ln(1 + that night's degree) to each cosine.

| Night | Vectors | All edges | Old nodes | Old nodes, with popularity |
|---|---|---|---|---|
| 0 | fresh | .234 | .234 | .255 |
| 10 | frozen on night 0 | .194 | .219 | .241 |
| 10 | fresh | .229 | .233 | .249 |
| 30 | frozen on night 0 | .139 | .189 | .221 |
| 30 | fresh | .226 | .227 | .242 |
| 30, without drift | frozen on night 0 | .168 | .231 | .261 |
| 30, without drift | fresh | .235 | .233 | .252 |

So on old nodes, frozen vectors fall 6% behind fresh ones in ten nights and 17% in thirty. We did not measure how much
of that comes from tastes and how much from popularity.

**Cost.** The generator replays every night, so its time grows with `--night`. At 4 M edges night 0 takes 3.7 CPU
seconds and night 30 takes 11, against 7 without drift.

## Honest nights

**Problem.** A node that took over a slot also took over the edges that pointed at it, with their old times. To a check that compares rows, that
is a rewritten past: 15 of 15 dated nights were held by its prototype, and 4 of 15 undated ones, for ids that had exactly another's neighbours.

**Options.** Dropping the edges of a product that leaves would have left every newcomer nearly bare, and changed what the quality floors measure.
Letting every edge propose a new target each night keeps the degrees, but costs a draw for each edge and night. We hand the edge to another source of the same
niche instead, which keeps the newcomer's degree and taste at the cost of one hash. A row is now dated no earlier than the arrival of either end, or the move that changed it.

**Cost.** The new sources count as changed nodes, so only 68.1% of nodes kept their edges over a night. Redrawing 1.8% of the nodes, not 2.5%, gave 69.8%, and 1.6% passes the
70% that the tests ask for. Night 0 keeps its edges. Its times moved back a year, since later nights lay ahead of the clock.

## The lake

The graph of a night is a state, in which old rows vanish at any age. Real input is a log, so `--lake` draws events instead, from the same market on the event's own day.
A file's name decides its bytes, so going to another moment is a difference of two lists, and needs no record of what was written. The price is that a rewritten file gets a new name.

- **Small shoppers.** With a quarter of the shoppers as regulars, the median shopper had 5 events, since regulars who leave add ids. With 12% it has 3 or fewer.
- **The erasure** takes planted shoppers, whose three files are known. Erasing ordinary ones would need every file drawn again to find them.
- **Labels** must name exactly the nodes that have rows, which takes a pass over the window. So they are written only on request, and deleted when the lake changes.
- **Threads.** Sixteen threads on a lake of 1 M rows spent 18 s in the kernel and 13 s computing. There is now at most one for each million rows.

## What it did to the guide's scores

The guide to recommendations tests on the last two weeks. A newcomer's rows used to lie in the past, so training saw products that did not exist yet. On honest nights its Recall@10
went from .038 to .019, and ALS's from .060 to .025, since nobody can foresee an unknown product. The guide now tests only products that were on sale, which gives .032 against .042.
Figures from before and after this change cannot be compared.
