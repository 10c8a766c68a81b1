# kn25: `verify` said nothing of a lost part of the cache

**Who found it.** An outside check of the documents against each other.

**How it showed.** With the cache's edges deleted, `verify` exited 0 and did not mention the cache.

**Cause.** A part with no copy is left out of the list to repair, and `verify` used only that list.

**Fix.** `verify` prints a note. It still exits 0: nothing is lost but time, no repair could mend it, and every backup lacks the cache.

**Cost.** None.

**Test.** `test_verify_tells_of_a_part_of_the_cache_that_is_gone`.
