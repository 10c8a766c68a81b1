# jh7: steps were dropped while volumes were late

**Who found it.** An outside test of the core under faults.

**How it showed.** Two stores began before their volumes, and a follower dropped every step.

**Cause.** Such a store answers pings, and has nothing.

**Fix.** Only an answer from a listed disk counts. See [there, away or gone](../there-away-or-gone.md).

**Cost.** The command waits for those stores.

**Test.** `test_a_blob_is_away_while_a_store_that_may_have_it_cannot_say`, `test_no_command_drops_anything_or_answers_wrongly_while_stores_are_away`.
