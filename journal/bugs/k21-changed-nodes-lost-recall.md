# K21: continued nights lost recall, and changed nodes most

**Who found it.** A reading of the project's own records.

**How it showed.** Recall was up to 1.8% under that of e68a9a18, and shoppers that a day had touched had .137 against .153.

**Cause.** Only partly found. The guess was that changed nodes get too few epochs. These are single runs, of twelve nights of Online Retail from day 270, and of two nights of Gowalla in which 3.5% of the edges come or go:

| | Retail, everyone | ... its 399 touched shoppers | Gowalla |
|---|---|---|---|
| As it was | .1444 | .1418 | .1757 |
| Seven epochs in each early round, not four | .1453 | .1415 | +.0001 |
| Five in the last, not three | .1446 | .1429 | |
| Every node wakes at a strain of 0.04 | .1450 | .1457 | |
| A fresh run each night | .1474 | .1484 | |
| Another seed: as it was | .1479 | .1527 | |
| ... **a node with other edges wakes at 0.03** | .1472 | .1558 | +.0006 |
| ... a fresh run each night | .1474 | .1487 | |

"As it was" has the [new starts](../a-vector-moves-with-its-evidence.md), with which Gowalla is .0011 under 0.6.
So more epochs gain nothing, and the touched shoppers' figure moves by .011 with the seed alone, which is most of the gap that was reported.

**Fix.** A node that has other edges than last night is trained hard in the last round at a lower strain. In `benchmarks changes`, accounts that gain many edges go from .0941 to .0967, where e68a9a18 had .0985.
**It is not closed.** Those are still 1.8% short, a new market's accounts stay at .0423 against .0458, and the month of nights was not run again.

**Cost.** None that shows: two continued nights of a lake of 3 M rows took 12.2 CPU s each, against 11.8 and 12.3.

**Test.** None. The gain is under the noise of any graph that a test could afford.
