# A small relation that was loaded twice became current (ni8)

**Found by** an outside test of many nights and refreshes.

**How it showed.** Beside a million views, readers counted 1,000 chargebacks for 500.

**The cause.** The relation's own sample showed the doubling, but could only excuse. The verdict came from a sample of the whole graph.

**The fix.** Either sample now holds the night, each beyond its own noise. That left out relations without times, which have no sample of rows.
So the sample of distinct edges now gives every relation 256 to 2,048 rows. Only the whole graph tells a relation's size, so the sampling moved from `parse` to `route`.
Taking each split's lowest hashes in `parse` would have needed no sizes, but every split would have sent as many as all do now.

**The cost.** The census waits for `route`. The first night after an upgrade is compared with the old, thin sample.

**The tests** are `test_a_small_relation_that_is_loaded_twice_is_held` and `test_so_is_one_without_times`.
