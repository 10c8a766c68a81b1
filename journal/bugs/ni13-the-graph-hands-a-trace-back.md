# ni13: the rest of the graph hands a trace of erased edges back

**Found by** a stronger test of the fix of [ni1](ni1-a-refresh-kept-erased-purchases.md).

**How it shows.** 80 people lose 15 purchases in one community, and keep 30 in another. After a night they still lean to the first by 19.5 standard errors, and after a refresh by 15.5. Before, it was 125.

**Cause.** The erased edges moved other nodes too, and a continued run starts from those. [ni14](ni14-deep-or-divided-private-groups-keep-a-history.md) has the same cause, so we sought one rule for both.

## What was tried

The scenes are those of `tests/known_bugs/test_vectors.py`, and the figures are standard errors, with 1, 4 and 24 partitions. Under 3 is no trace.
The cosines are of the returning nodes of the synthetic market of 300,000 edges, with their vectors of one and of seven nights before. The floor for one night is .9.

| The night | ni13 | ni14, deep | ni14, divided | Cosine: a night, a week | CPU s |
|---|---|---|---|---|---|
| As it is | 17.8, 19.5, 23.6 | 14.5, 14.9, 22.3 | 1.1, 4.2, 5.0 | .988, .926 | 2.2 |
| A. Trains from nothing, and is turned onto the last | 0.0, -0.6, 0.1 | 0.2, -0.7, -1.4 | 0.1, 1.0, 0.8 | **.817**, .657 | 2.1 |
| B. Keeps only the vectors of landmarks that are not forgetting | 3.9, 5.7, 9.1 | 6.1, 8.3, 20.7 | 1.2, 1.9, 3.9 | .933, .791 | 2.2 |
| C. Has 64 times the epochs in its early rounds | 26.9, 0.8, 10.1 | 18.8, 1.9, 17.5 | 1.3, 2.6, 5.0 | .944, .807 | 8.9 |
| D. Is not steadied (4 partitions) | 17.3 | 5.6 | 1.4 | .969 | 1.7 |
| ... and has 8 times the epochs | 6.9 | 2.9 | 2.7 | .953 | 2.4 |
| E. As it is, but forgetting nodes get A's vectors (4 partitions) | -4.7 | 12.8 | 6.8 | .937 | Both |
| ... and an ordinary night after that | 11.9 | 12.9 | 3.3 | | |

A is `continuation="space"`. B marks every node as `changed` and the forgetting ones as `displaced`. C and D change `tuning.EARLY_CONTINUED` and skip `steady`.
E was put together from two runs' published vectors, and its cosine is of a market of 400,000 edges.

- **Only A leaves no trace, and it breaks the floors.** On that larger market, ring members keep a cosine of .61 over one night, where they had .999 and the floor for many nights is .97.
  With 3 M edges the types drift by .23 to .29, where they drifted by under .02. One edge less is enough to leave two such runs of the first scene with a cosine of only .88.
  And a refresh could not keep any node's bits.
- **A cannot be kept for erasures alone.** An ordinary night of the market loses 3,952 of its 221,347 pairs. Its edges have no times, so those look just like erased ones.
  With times they could be told apart, which we did not build: a shop that erases someone every day would still get A's drift on every night, and never a refresh.
- **C was a wrong guess that looked right.** With four partitions all three figures are under 3. With one or 24 the trace is back.
- **E keeps the cosine, but the next night learns the trace back** from the nodes that were continued. It also lost 2.3% of the recall.
  In ni14's scenes it shows a trace at once, probably because the rotation is fitted on the private groups' old vectors too.

This is no proof that nothing can work. A rule that holds by construction may use no old vector, so it needs a fresh run that hardly moves when its graph does. Ours is far from that.

**Test.** `test_a_night_leaves_no_more_of_erased_purchases_than_a_fresh_run`, which is expected to fail.

**Since mended** by [a night that forgets](../a-night-that-forgets.md).
