# A zone whose only store was full stopped the night (st4)

**Found by** an outside test of the stores.

**How it showed.** With three zones and three copies, the night said `2 partition(s) lack a copy` for minutes, though each blob was on three stores. Killing the full store let it publish.

**The cause.** A put passes over a zone that takes no copy. The driver's count asked for every zone that answers.

**The fix.** Once it has tried to repair a blob, the driver asks only for what a put insists on: all the copies, in two zones if there are three or more. So does the leader, before it drops an earlier disk from its list.
`cluster status` and `verify` go on complaining, and the copy moves when there is room.

A store could have said that it is full. That would have silenced those warnings, and missed a disk that is read-only.

**The cost.** None.

**The test** is `test_a_zone_whose_only_store_is_full_keeps_no_partition_from_being_saved`.
