# jh10: `erase --status` missed the cache on a worker that had returned

**Who found it.** An outside check of recorded histories.

**How it showed.** It said finished a minute too early.

**Cause.** Only the stores were asked for the contents of a precious space.

**Fix.** A space of a cache counts as left over unless a run names it. So do the drafts that killed writers have left in a folder.

**Cost.** None.

**Test.** `test_a_cache_that_only_a_worker_still_has_is_named`, `test_what_a_writer_was_killed_in_the_middle_of_is_named`.
