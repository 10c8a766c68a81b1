# A vector moves with its evidence

**The problem.** A changed node was wiped, and started among the nodes that had not changed. On a peak day, with a new relation, or in a small component there were none.
Small graphs hid this, since a fifth of their nodes are landmarks.

**The options.** Single runs. The first two columns are of `benchmarks changes` on Gowalla. The last two are the products' cosines with last night, after a day with seven times the usual sales in one of two markets, with one landmark in 200.

| A changed node | Takeovers | Recall of accounts that grow | That market | The other |
|---|---|---|---|---|
| Is wiped, as before | .513 | .0941 | | |
| Keeps its vector, and restarts at a strain of 0.4 like any node | .468 | .0918 | .767 | .946 |
| ... at 0.1, in the first round only | .475 | | .793 | .984 |
| ... at 0.1, if most of its neighbours have not changed | | | .767 | .946 |
| ... at 0.1, in both early rounds | .480 | | .830 | .996 |
| ... at 0.075, in both | .479 | .0948 | | |
| **... and arcs between changed nodes count 2.5 times, not twice** | .517 | .0955 | | |

**Wrong guess.** We expected a node that is left where it was to move least. It moves more than one that restarts among its neighbours' old vectors.
The temperature that the partitions asked for rose by a tenth then, which woke the other market too.

**The same graph.** Judging that by the landmarks' links failed with 36 landmarks, all best sellers and all linked to one another. So rows decide first: a node that was not erased and has an edge from before last night's end has carried over.
A partition that fails the gate is retrained with its changed nodes wiped, which is the old method, so no night is newly refused for a stale start.

**What it gives and costs.** Single runs on a very busy machine, with [the lower strain for nodes with other edges](bugs/k21-changed-nodes-lost-recall.md) and the new bias.

| | 0.6 | Now |
|---|---|---|
| Products' cosine with last night: a peak day leaves, one comes, a large relation is added | .07, .52, .00 | .82, .83, .94 |
| Takeovers | .513 | .514 |
| Two continued nights of a lake of 3 M rows, CPU s | 11.8, 12.3 | 12.2, 12.2 |
| ... their own recall | .231, .232 | .230, .234 |
| Gowalla after two nights in which 3.5% of the edges come or go | .1768 | .1764 |

Rows that vanish from a table without times count as erased, so a changed node that loses them is still wiped.
