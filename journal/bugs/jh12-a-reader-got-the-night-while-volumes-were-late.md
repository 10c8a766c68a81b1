# jh12: a reader got the night while volumes were late

**Who found it.** An outside test of the core under faults.

**How it showed.** A step was pinned, and a new reader warned and gave the night.

**Cause.** That of jh7: the read took such a store's miss for a loss.

**Fix.** A read that misses a precious blob asks which disks are listed before it says that. The server had the same mistake, and now turns to a night alone only if its step is gone. See [there, away or gone](../there-away-or-gone.md).

**Cost.** A read of a blob that is really gone asks the stores three times, and not once.

**Test.** `test_a_blob_is_away_while_a_store_that_may_have_it_cannot_say`, `test_no_command_drops_anything_or_answers_wrongly_while_stores_are_away`.
