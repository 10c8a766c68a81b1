# m13: a night is refused when many leaves of a few hubs form communities

**Who found it.** A tester of the core saw it once, and a developer reproduced it.

**How it showed.** Beside 30,000 nodes in communities, 20,000 had one edge each, to one of three hubs. On the next night each of those gained 16 edges within a group of 100.
That night was refused with errors of .93 to 1.01, with or without `--partitions`, and `--fresh` published it. So was one with 4,000 leaves beside 6,000 nodes.
With 5,000 leaves beside 30,000, or with four new edges each, it was published.

**The cause.** The frame is last night's, where the leaves of a hub are one clump. Their new neighbours are in those clumps too, so their old vectors still fit their links, with a cosine of about .55, and few count as [newcomers](m3-a-new-market-was-refused.md).
Training parts the communities, and no rotation brings those onto a frame that lacks them. Only the test of the held-out anchors fails.

**Open.** Of 24 graphs of this kind, with 3 to 20 hubs and 8 to 16 new edges a leaf, 10 were refused. We tried two ways to place a landmark anew if its degree has more than quadrupled.

| Its old vector | Refused | Of those, published before |
|---|---|---|
| Still places its neighbours | 7 | 1 |
| Is forgotten | 6 | 2 |

Newcomers are diffused without whitening, so the hubs that they share probably keep them in a clump. Either change would also move the vectors of any ordinary night on which a landmark grows so fast. Both were dropped.

**The test.** `test_a_night_is_published_though_many_leaves_of_a_few_hubs_form_communities` is expected to fail.
