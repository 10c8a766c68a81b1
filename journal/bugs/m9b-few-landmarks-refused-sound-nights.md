# m9b: with few landmarks, sound nights were refused

**Who found it.** A developer who ran random sound graphs through the gate.

**How it showed.** Of 120 graphs of 1,000 to 4,000 nodes, with `nodes_per_landmark` set to leave 2 to 200 landmarks, 10 were refused on their first or second night. Half of those had communities, 8 or 56 hubs, and 60 to 200 landmarks.
At the default share of one in 200, such a graph of 60,000 nodes scored .80 on its second night, against a threshold of .85.

**Cause.** There were two.

- Landmarks that seldom meet are linked by chance. A fresh frame is diffused along those links, but a trained one does not follow them, so even a perfect partition scored .93. [m9](m9-few-anchors.md) had excused that only for hubs.
- A handful of landmarks may span only one or two directions. A random landmark is then as near to a node as its own, and the probes of arcs to anchors score as chance does.

**Fix.** Where the links would fail a perfect partition, its own held-out anchors count instead, as their arcs have placed them. Where the frame spans under four directions, probes that fail give way to the test of whether the partition has turned.
Two of the 120 are still refused, and the graph of 60,000 nodes scores .17.

**What failed.** Setting the links aside in a partition that owns no held-out anchor let scrambled anchors pass, in 6 of 24 partitions of Gowalla with one landmark in 200. So there the links still count.
Calling an anchor a hub by the size of its partition would not have helped, since these had only about 32 edges.

**Tests.** `test_landmarks_that_are_linked_by_chance_fail_no_continued_night_and_still_show_damage` and `test_a_frame_of_one_or_two_directions_fails_no_sound_partition_and_still_shows_a_turned_one`.

**Cost.** The code version is 63. Only a partition whose verdict changes gets other bits, and the pinned digests are the same.

**Open.** A partition whose few anchors are hubs that belong nowhere may end up facing neither them nor its own start. It then cannot be told from one that has turned, so the gate must fail both or neither.
`test_a_sound_graph_is_published_though_its_only_landmarks_are_a_few_hubs` is expected to fail.
