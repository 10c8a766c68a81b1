# With fewer anchors than dimensions, a turned partition passed

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Blogcatalog has 52 landmarks at one in 200. With all nodes but those rotated, every partition passed the gate.

**Cause.** So few landmarks are all hubs, and an arc to a hub is no fair probe. So the group of arcs to anchors was empty, and was skipped.

**Fix.** Where that group is too small, the gate adds up each ordinary node's cosine with the mean of its anchors, and again for the anchors of other partitions alone. After a random rotation
that sum is 0, with a standard error that follows from the cross-covariance, and 2.5 of those are asked for. Sound partitions of blogcatalog and yelp had at least 5.9, and turned ones at most 2.3.
But a dozen hubs that belong nowhere may repel a sound partition, so it also passes if its nodes face their own starts by as much.
Counting the nodes with a cosine under .25 was tried first, and failed sound graphs whose hubs belong nowhere.
The same setting had sound blogcatalog refused on its second night. Its held-out hubs are linked to every landmark, and scored .9 even with all the anchors fixed at the frame.
On a continued night, held-out hubs now count only if a perfect partition would score .5 or better by them.

**Test.** `test_a_turned_partition_fails_though_its_few_anchors_are_all_hubs`, and `test_hubs_that_the_frame_itself_cannot_place_do_not_get_a_night_refused`.

**Cost.** None was measured.

**What that left.** With 15 landmarks, scrambled anchors passed, and often anchors of rank 8. No test within a partition can see the first: so few whitened vectors are nearly at right angles, and some rotation fits any order of them.
With a handful of landmarks, sound noise and sound graphs with hubs were also retrained or refused. Only `nodes_per_landmark` can bring that about, so we tried a floor of 256 landmarks.
In 20 graphs of 3,000 or 4,000 nodes at one in 1,000, fresh and continued, no sound partition was then retrained. Scrambled anchors scored .93 or more in 13 of them.
That floor was taken out again. The setting exists to force a share on a graph of any size, so that thin overlap can be tried, and a floor only removes the scene.

**Open.** `test_a_partition_fails_if_its_few_anchors_are_scrambled` is expected to fail. By default every graph that has so many nodes gets 256 landmarks or more.
We also tried a test across partitions, by probing the arcs that leave one before the stitch. It cannot serve: with 15 to 52 landmarks, sound partitions scored .98 to 1.18 and scrambled ones 1.09 to 1.28.
So few landmarks hardly align anything, and the stitch does that work. Where scrambled anchors passed, in three seeds with code version 63, what was published was as good as without them:
yelp with 31 landmarks scored .452 to .457 for community against .450 to .456, and .216 to .218 for link against .216 to .217. The sound graphs that are refused are in [m9b](m9b-few-landmarks-refused-sound-nights.md).

**Limits.** Scrambled anchors still pass where no anchor can be held out, with any number of landmarks: in a star, a clique, separate pairs, or a graph of a few dozen nodes. There the frame says nothing of which anchor is where, and the stitch's tests stand alone.
If under five of its ordinary nodes touch an anchor, a partition that has turned away from them is not noticed. By arithmetic, about one turned attempt in 80 passes by luck.
