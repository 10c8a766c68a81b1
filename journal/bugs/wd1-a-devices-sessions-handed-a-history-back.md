# wd1: a device's sessions handed an erased history back

**Found by** a test of the fix of [ue1](ue1-many-private-neighbours-handed-a-history-back.md).

**How it showed.** 60 people lost every purchase, and each kept a device with 40 sessions. After a night, 58 were still recommended their old department. Chance is 3.

**Cause.** The group had over 64 arcs and one tie to the person, so it was taken to be dense enough for a place of its own, although it is a star.

**Fix.** Arcs to and from leaves no longer count towards that limit. They still do in a group with a hub, whose sample of arcs may miss its ties to the graph.
We did not exempt every tree, since one lost edge could then put all of a deep hierarchy on one random point. So [ni14](ni14-deep-or-divided-private-groups-keep-a-history.md) is left.

**Test.** `test_leaves_give_a_star_that_is_cut_off_no_place_unless_they_may_be_a_sample`.

**Cost.** A product with hundreds of guests and one regular buyer has the same shape. It now follows that buyer when their edges change, as one with 30 guests already did.
