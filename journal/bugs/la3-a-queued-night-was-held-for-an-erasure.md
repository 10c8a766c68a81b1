# la3: a queued night was held for an erasure

**Who found it.** An outside test of the order of runs.

**How it showed.** A night that was queued behind another was held for the rows of an erased wholesaler.

**Cause.** It counted the erasures since the run that was current at its snapshot, and was then compared with a later one.

**Fix.** `continuing` sets `erased_before` from the run that is continued, and `parse` counts from there.

**Cost.** None.

**Test.** `test_a_night_counts_the_erasures_since_the_night_that_it_comes_to_continue`.
