# A refresh could not end without the cache (st6)

**Found by** an outside test of the stores.

**How it showed.** The cache was lost late in a refresh. It failed with "no sound copy", and so did each repeat.

**The cause.** The driver reads the old index to hand the cache on, when no task is left to miss it.

**The fix.** The refresh is then published with no cache, so the next run reads all its input.

**The test** is `test_a_refresh_is_published_though_the_cache_is_lost_after_its_last_task`.
