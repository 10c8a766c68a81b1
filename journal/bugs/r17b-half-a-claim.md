# r17b: without hard links, a writer that died in `_EXPORT` left the place refused for ever

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** Every repeat exited 2 with "an _EXPORT that this version did not write". A second writer of the same export could meet the same for a moment, with no fault.

**Cause.** Such a file system can make a file only if it is absent, or whole in one step, but not both. So the claim is written in place.

**Fix.** The writer first leaves a whole, hidden copy, and removes it last. Whoever finds half a claim finishes it from that copy, if all the copies there agree.

**Test.** `test_without_hard_links_a_claim_that_was_broken_off_is_finished_by_its_own_export_alone`.

**Cost.** A rename and a sync, on such file systems. If two different exports both die in that moment, the place is still refused until it is emptied.
