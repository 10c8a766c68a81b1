# lf7: `promote` made an export live with an erased node

**Who found it.** An outside test of that day's fixes.

**How it showed.** A held night's export was offered after an erasure.

**Cause.** Only a writer's own commits looked at the list.

**Fix.** `promote` first stops the held night's outputs that are older than the list.

**Cost.** None.

**Test.** `test_promoting_a_night_offers_no_export_of_it_from_before_an_erasure`.
