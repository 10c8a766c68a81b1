# jh14: an outage turned a step into a whole night

**Who found it.** An outside test of the core under faults.

**How it showed.** `run --incremental` said that the night had no list of files, and moved every vector.

**Cause.** That of [jh2](jh2-a-follower-skipped-late-files-all-day.md).

**Fix.** The same. See [there, away or gone](../there-away-or-gone.md).

**Cost.** The command waits for those stores.

**Test.** `test_a_blob_is_away_while_a_store_that_may_have_it_cannot_say`, `test_no_command_drops_anything_or_answers_wrongly_while_stores_are_away`.
