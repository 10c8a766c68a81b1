# An old copy of five stores' feed became current (ni5)

**Found by** an outside test of many nights and refreshes.

**How it showed.** 490 of the 1,024 newest visits were gone, at 5 of 10 stores.

**The cause.** A loss had to touch six nodes at each end, so that one erased person held nothing.

**The fix.** A node that is still a hub tonight has not been erased, so each of its lost rows counts by itself.

**The cost.** A node with over 1% of a relation's rows holds the night if many of the newest rows were its own, and only those are taken back.

**The test** is `test_an_old_copy_of_a_few_stores_feed_is_held`.
