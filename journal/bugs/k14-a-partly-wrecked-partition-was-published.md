# K14: a partition passed if only some of its nodes were wrecked

**Found by** reading [the gate's records](../a-gate-that-chooses-its-evidence.md), which had damage that passed and was not looked into.

**Those cases.** We did each kind again, to three graphs of 4,000 nodes in four partitions, with the usual landmarks and with one in 1,000, and carried it through to publication.

| Damage | What came of it |
|---|---|
| 30% or 85% of one partition turned after training | 2 of 12 nights were refused. In the others the mean cosine across the cut was within .01 of the sound night's |
| A frame of noise, or of two directions | All 12 were refused |
| A start from last night's vectors, turned or shuffled | 6 of 12 were refused. In the others that cosine was within .04 |
| Scrambled anchors, in 90 partitions of the 15 awkward shapes | 8 passed. Four had one anchor, and four had five of nearly one vector, so the scramble changed nothing |

In every night that was published, at least 999 of 1,000 nodes had their nearest in their own community. So the stitch does mend what the first gate passes, on graphs of this size.

**How the bug showed.** Nothing mends the stitch's own last round. With every fifth vector replaced by noise there, or turned, in every attempt, the partition passed.

**Cause.** Every test was a mean over the partition, in which chance scores 1 and the threshold is .85.

**Fix.** Each round also counts the witnesses that are near neither their last vector nor their neighbours' mean, or are nearer by .4 to another's last vector. Without that, half of a partition of four communities could be shuffled.
A tenth scores 1 in the last round, and a quarter in the others.
In the sound runs of about 200 tests of the pipeline, no last round had over 2%, and no other over 7%.

Damage to under 8.5% of the nodes still passes, as does a shuffle among nodes that are alike. The sample is of 1,024 nodes, so no threshold could see every one.

**Test.** `test_a_partition_is_refused_if_only_some_of_its_nodes_are_wrecked`.

**Cost.** None that we could see. The pinned digests are the same.
