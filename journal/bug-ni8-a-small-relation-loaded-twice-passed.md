# A small relation that was loaded twice became current (ni8)

**Found by** an outside test of many nights and refreshes.

**How it showed.** Beside a million views, readers counted 1,000 chargebacks for 500.

**The cause.** The relation's own sample showed the doubling, but could only excuse. The verdict came from a sample of the whole graph.

**The fix.** Either sample now holds the night, each beyond its own noise.

**The cost.** None that is known. A relation without times has no sample of its own, so a very small one can still be doubled unseen.

**The test** is `test_a_small_relation_that_is_loaded_twice_is_held`.
