# n38: the sound night after a promoted wreck was held if another relation's window had moved far

**Who found it.** A tester of the fixes. The fix for [n31](n31-returning-rows-excused-wrong-ids.md) caused it.

**How it showed.** Friday's permuted products were promoted. Monday was sound, and exited 3 for the drift of the visitors, who had only a week's window of views.

**The cause.** That window had moved by three days, so it seemed to depart and its types were judged. But they drifted because the products came back.

**The fix.** If a night of the spell that ends drifted too far, a type is not judged for its drift unless that is over twice what it was during the spell.

**The test.** `test_the_neighbours_of_a_wrecks_nodes_may_drift_back_though_their_window_has_moved_far`.

**The cost.** On that night, new wrong ids of such a type are held only for the nodes that are lost or renamed.
