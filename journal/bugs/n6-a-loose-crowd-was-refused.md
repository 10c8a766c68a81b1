# n6: a crowd that was only a loose clump was still refused

**Who found it.** A tester who attacked the fix of [m10b](m10b-a-crowd-was-refused.md). The developer who mended it found that first nights had it too.

**How it showed.** 1,500 nodes shared five hubs, and had 60 random edges among them. In three partitions, continued nights had errors of 2.5 to 5.2 after every attempt, in three seeds of four.
Of 200 such crowds of 280 to 500 nodes, 24 were refused on their first night.

**Cause.** A held-out anchor had one link that was an arc, and many to the hubs and to members of the crowd that it had met there by chance. Those put it in the middle of the crowd, while the frame had it beside its one neighbour.
So a perfect partition scored 3 to 5. m10b excused that if two random landmarks had a cosine of .8, and here they had .75 to .81. With 150 edges they had .65, so no such limit can serve.

**Fix.** Where the links would fail a perfect partition, the anchors are placed again by the links that count for as much as an arc, without those to a node that an eighth of the partition shares.
If that places three or more, and they score .5 or less, that is the error. m10b's excuse now holds only if it places fewer. None of the 200 first nights is refused.

**What failed.** Leaving out only the hubs gave 2.6 to 4.5, and leaving out only the weak links gave up to 2.2. Asking for five anchors left 4 of 50 first nights refused.

**Is the gate blinder?** These are first attempts that failed, in 28 graphs with communities or of a market, and in 28 crowds. Some had few landmarks.

| Partitions | Night | Before m9b | Before this | Now |
|---|---|---|---|---|
| 206 ordinary, sound | first | 1 | 1 | 0 |
| | continued | 14 | 0 | 0 |
| The same, with scrambled anchors | first | 204 | 204 | 204 |
| | continued | 185 | 185 | 185 |
| 164 of crowds, sound | first | 22 | 22 | 14, which a later attempt passes |
| | continued | 128 | 14 | 0 |
| The same, with scrambled anchors | first | 137 | 137 | 137 |
| | continued | 49 | 36 | 47 |

No scrambled partition that failed before this passes now.

**Tests.** `test_a_crowd_that_is_only_a_loose_clump_is_not_refused_and_still_shows_damage`, `test_the_first_night_of_a_small_crowd_is_not_refused_and_still_shows_damage` and `test_a_clump_is_no_excuse_for_scrambled_anchors_if_arcs_tie_them_to_each_other`.

**Cost.** The code version is 67. Only a partition whose verdict changes gets other bits, and the pinned digests are the same.

**Limits.** On a crowd's continued night most partitions with scrambled anchors pass, as they always did: nearly all of its anchors have the same vector.
`test_every_partition_of_a_crowds_continued_night_fails_if_its_anchors_are_scrambled` is expected to fail. Noise in 27 or fewer nodes that were no anchors also passed, in a graph of 600.

**Open.** Of 60 crowds with only 40% or 70% of their edges to 2 to 12 hubs, one had its continued night refused. Arcs placed four of a partition's anchors, and they scored .65.
Accepting up to .85 let 19 more of 755 scrambled partitions pass, 5 of them in ordinary graphs. Accepting up to .7 where a perfect partition scores over 1.3 let none pass, but those limits would be fitted to this one case.
`test_a_crowd_is_published_though_few_of_its_held_out_anchors_have_arcs_to_others` is expected to fail.
