# us11: lookups that waited for the bucket stalled searches in memory

**Who found it.** An outside test of buckets.

**How it showed.** While the bucket answered 503, 4 of 15 searches of a preloaded type had no answer in 10 s.

**Cause.** All requests shared 32 threads, and one limit of requests under way.

**Fix.** `nearest` has threads of its own for each type, and each path has its own limit.

**Cost.** More threads, and more requests under way at worst.

**Test.** `test_lookups_that_wait_for_a_store_hold_up_no_search_in_memory`.
