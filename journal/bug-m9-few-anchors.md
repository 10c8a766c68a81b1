# With fewer anchors than dimensions, a turned partition passed

**How it showed.** Blogcatalog has 52 landmarks at one in 200. With all nodes but those rotated, every partition passed the gate.

**Cause.** So few landmarks are all hubs, and an arc to a hub is no fair probe. So the group of arcs to anchors was empty, and was skipped.

**Fix.** Where that group is too small, the gate counts the ordinary nodes whose cosine with the mean of their anchors is under .25. On blogcatalog, yelp and the awkward shapes
that was at most .53 of them when sound, and at least .98 when turned.
The same setting had sound blogcatalog refused on its second night. Its held-out hubs are linked to every landmark, and scored .9 even with all the anchors fixed at the frame.
On a continued night, held-out hubs now count only if a perfect partition would score .5 or better by them.

**Test.** `test_a_turned_partition_fails_though_its_few_anchors_are_all_hubs`, and `test_hubs_that_the_frame_itself_cannot_place_do_not_get_a_night_refused`.

**Cost.** None was measured.

**Limits.** If under five of its ordinary nodes touch an anchor, a partition that has turned away from them is not noticed.
