# wd7: a refresh missed private nodes two hops away

**Found by** a test of the fix of [ni1](ni1-a-refresh-kept-erased-purchases.md).

**How it showed.** 60 people lost every purchase, and each kept 30 sessions on three devices. After a refresh all 60 were still recommended their old department, and after a night none was. Chance is 3.

**Cause.** A refresh leaves out the devices' arcs, and took the top of a device's grade for its degree: 11 for 10. So one arc seemed to lead on to the graph, and the group did not count as private.

**Fix.** The holder says how many arcs it has left out of each node, but for hubs. The degree would not do, since it counts repeated edges. Now 4 of the 60 are named.

**Test.** `test_private_nodes_two_hops_away_do_not_hand_the_old_vector_back`.

**Cost.** Three of the cut's outputs have one more integer for each node. It was not timed.
