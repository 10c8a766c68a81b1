# ni10: a product that only guests bought had a false bias

**Found by** an outside test of the pipeline over many nights.

**How it showed.** Of 40 products whose buyers had three edges each, 27 had the bias .316, where their like had .11 to .18. They took five times their places, on every night.

**Cause.** The centre of a small, divided component [stood still](../a-run-finds-its-temperature.md) in all four rounds of the stitch. A partition cannot see that a component is small,
so this was any node above its neighbours, if those had three edges or fewer. Its ln Z was never estimated, and it was published with a crowding of zero.

**Fix.** Such a node waits only in the second round, which is enough for its neighbours to join it. If it has last night's vector, it waits in the first too.

The new test then showed nodes that are no centres, and swapped their starts with their neighbours to the end. So in the third round, a node whose cosine
with the mean of its neighbours is under 0.6 goes only halfway towards those in other partitions. These are the nodes, of 200, that had no neighbour at a cosine of 0.5 on a fresh night with 8 partitions:

| | A tree | Copies of K4,4 |
|---|---|---|
| Before | 36 | 16 |
| The centre waits for one round | 36 | 16 |
| **... and misfits meet halfway** | 0 | 0 |

**Test.** `test_on_a_fresh_night_in_a_refresh_and_on_the_next_night`.

**Cost.** One more pass over a partition's arcs, and other bits. The scores of Gowalla, Yelp and BlogCatalog that have floors moved by at most .0006.
