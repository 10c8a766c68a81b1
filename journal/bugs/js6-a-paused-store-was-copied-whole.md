# js6: a store that paused was copied whole

**Who found it.** An outside test of the limits.

**How it showed.** One of six stores was silent for 15 s, and all its blobs were copied, though each had two copies left.

**Cause.** Repair took silence for a lost disk at its next look.

**Fix.** While a store is silent, a blob that is still saved waits as long as one link would take to copy all such: one minute at least, and ten at most. One with a single copy left is repaired at once.

**Cost.** After a store has died, its blobs have two copies for that much longer.

**Test.** `test_a_silent_store_is_copied_only_once_it_has_had_the_time_to_return`.
