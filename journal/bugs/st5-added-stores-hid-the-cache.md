# st5: added stores hid the cache

**Who found it.** An outside test of the stores and retention.

**How it showed.** After three stores became eight, parts of the cache were neither used, repaired nor verified.

**Cause.** Only a blob's likely holders were asked, and adding stores changes which those are.

**Fix.** What they lack is looked for in every store's listing, which waits for no silent store.

**Cost.** One request to each store, when a part is not where it is expected.

**Test.** `test_a_cache_on_unlikely_stores_is_repaired_and_used`.
