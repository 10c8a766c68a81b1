# m10b: a crowd that shares a few hubs was refused on its continued nights

**Who found it.** A developer who read the fixes, and ran 750 nights of random graphs of awkward shapes. Two were refused.

**How it showed.** 1,500 nodes had edges to the same five hubs, and 60 of them also formed a tree. The first night was published. The next, on the same input, had errors of 2 to 4 after every attempt. 3bd8dba does the same.

**Cause.** The hubs make the frame one clump, so chance misses by very little. The only links are those of the tree, which the trained frame hardly follows. A perfect partition scored as badly as the real one.

**Fix.** Where a perfect partition would be refused, and two random landmarks have a cosine of .8 or more, held-out anchors must land where a perfect partition would put them. The graph now scores .19.
That missed looser clumps. Since [n6](n6-a-loose-crowd-was-refused.md) it serves only where hardly any links are arcs.

**What failed.** Doing so in any frame let scrambled anchors pass in all 16 partitions of two graphs with communities. Their landmarks have cosines under .2, and those of the refused graphs had .9.

**Test.** `test_a_crowd_that_shares_a_few_hubs_is_not_refused_for_a_few_edges_within_it`.

**Cost.** In such a clump the gate does not notice scrambled anchors, or ones that were flattened. It did not tell them from sound ones before: a sound partition scored 2.6, and .73 when scrambled.
It still notices noise, a turn, and a lack of training. The code version is 64. Only a partition whose verdict changes gets other bits, and the pinned digests are the same.
