# qc7: `adopt` deleted what a cache had handed on

**Who found it.** An outside test of the operator's tools.

**How it showed.** `adopt --delete-unknown` was paused while a refresh ended. It deleted a space that the new cache and a running refresh shared. The refresh copied its input again, and no vector was lost.

**Cause.** The old cache's index had gone, which is no error, so [`adopt` did not look again](le6-adopt-read-what-retention-freed.md).

**Fix.** It looks again whenever a cache that it read has since been given up.

**Cost.** One more scan of the records.

**Test.** `test_adopt_spares_what_a_cache_hands_on_while_it_looks`.
