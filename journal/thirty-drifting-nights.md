# Thirty drifting nights

**Problem.** A continued night has one exchange and four steps, where a fresh one has three exchanges and 26 steps. Over a month of
[a drifting market](a-market-that-drifts.md), its Recall@20 should stay within 2% of a fresh run's, for new nodes too.
[The quality page](measurements-of-version-0.2.md#night-after-night) has the results. This entry has the attempts.

**Measuring 2%.** One night at 20 M edges has about 1,400 new sources with a held-out edge, which gives a standard error of about 2%
even when both runs answer the same questions. So the benchmark pools the nights. A test checks that its recall is the referee's.

## The first measurement

With commit 4a3509b, the continued run's recall differed from a fresh run's as follows. No night was held, replanned or retrained.

| Graph | Compared nights | All edges | From new nodes | To new nodes |
|---|---|---|---|---|
| Market, 20 M, four seeds | 26 | -0.6% ± 0.1% | **-2.1% ± 0.3%** | +2.3% ± 0.7% |
| Market, 4 M | 21 | +0.1% ± 0.1% | +0.9% ± 0.8% | +7.5% ± 1.2% |
| Gowalla | 30 | +3.3% ± 0.2% | +2.4% ± 0.6% | +6.1% ± 0.6% |
| Yelp | 30 | +1.3% ± 0.4% | +3.8% ± 3.6% | +19.8% ± 3.1% |
| Blogcatalog | 30 | **-3.8% ± 0.3%** | +6.0% ± 3.1% | +6.4% ± 2.5% |

A third fault, that [a new fraud ring was not found](fraud-rings.md#a-ring-that-arrives-whole), is already mended in that commit.

## Blogcatalog got worse with more training

Its first night was as good as a fresh run, and by the sixth it was 4% behind. We took this for overfitting: a fresh run stops early and
blends each node with its neighbours once, but continued nights only ever add steps. These are nights 4, 8 and 12, each ± 1%:

| Each night | Recall against fresh | Gate's error on night 12 |
|---|---|---|
| Learning rate times 0.4 | -5.2% | .40 |
| First add 0.1 of the unit mean of the neighbours | -3.6% | .37 |
| **... 0.3** | 0.0% | .40 |
| ... 1 | +3.8% | .54 |

Slower training made it worse, so the blend matters more than the number of steps. We took 0.3, the least that closes the gap, since
more narrows the gate's margin and lowers `fine_link`. Gowalla after ten nights on the same edges went from .1915 to .1922.

## New sources

To get more new nodes, these runs continue night 0 with night 3 of the market at 20 M edges, with twice the usual held-out edges. The
standard errors against the fresh run are 0.6%, 0.9% and 1.3%.

| Variant | All edges | From new nodes | To new nodes |
|---|---|---|---|
| As it was | -1.0% | -0.9% | +0.8% |
| Eight steps, not four | -1.2% | -0.8% | -0.8% |
| New nodes at half the rate; at 1.5 times | -1.1%; -1.0% | -2.1%; -0.4% | +4.8%; -2.6% |
| Returning nodes at half the rate | -1.0% | -0.9% | -0.6% |
| A last learning rate of 0.6 | -1.1% | -1.0% | -1.4% |
| 1,024 negatives | -0.7% | -1.6% | +2.2% |
| `most_nodes` fixed at 1e6; at 8e6 | -0.9%; -1.0% | -0.7%; -1.0% | +1.6%; +1.0% |
| **New nodes first take 4 steps by themselves; 10** | -1.1%; -1.6% | -0.1%; +0.2% | +0.5%; -0.2% |

Only more training of the new nodes helped them as sources, so they now take eight such steps. **On real sequences of nights that closed
only part of the gap.** Together with the blend, it took new sources from -1.9% ± 0.4% to -1.0% ± 0.4% over the first ten nights or so. But on
nights 10, 20 and 30 they are still 2.5% ± 0.7% behind, about as before. We did not measure the two changes apart.
The experiment above showed only half the gap to begin with, so it probably missed the cause. We have not found it.

## After an upgrade

We continued runs of commit 5e38b48 with `graphquilt run` at 768d5c0. Both were replanned as full nights and published without being held.

| Graph | `community`, continued and fresh | `link` | `fine_link` |
|---|---|---|---|
| Market, 20 M, night 1 | .958, .957 | .713, .714 | .630, .631 |
| Yelp | .484, .483 | .220, .225 | .714, .716 |

## What is still weak

The choice between a brief and a full night counts only the share of new nodes. When 24 whole communities of the market arrived at once,
the night stayed brief, and recall from their nodes was .160, against .227 in a fresh run (.150 without the cut's grouping).
With 40 communities, over a tenth of the nodes were new, so the night was replanned and scored .224 against .229. Counting the edges between new nodes
would tell these cases apart. Until then, such a night needs `--fresh`, or some nights to catch up.
