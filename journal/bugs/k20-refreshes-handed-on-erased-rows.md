# K20: refreshes handed on a cache with erased rows

**Found by** reading the records, which admitted it.

**How it showed.** After a person's rows were removed and a refresh was published, the cache still had their id and their edges.

**Cause.** A refresh handed on the last night's cache unchanged, and merely skipped the splits that had gone.

**Fix.** If a file of the cache has gone or changed, the refresh writes a cache of its own, and retention deletes the old one. A window that moves over the same files erases nothing, and does not count.

**Test.** `test_a_refresh_hands_on_no_cache_that_has_erased_rows`.

**Cost.** Such a refresh writes the cache, as a night does, and has both for a while. We first compared whole splits, but then a new file that joined an old split counted too. So the cache now keeps a hash for each file of a split.
