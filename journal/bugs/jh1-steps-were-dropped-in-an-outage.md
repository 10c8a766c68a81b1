# jh1: steps were dropped while their stores were only down

**Who found it.** An outside test of the core under faults.

**How it showed.** `run --incremental` began while two stores were down, and gave up a confirmed step.

**Cause.** The follower asked only the stores that answered.

**Fix.** It drops steps only for a blob that is gone. See [there, away or gone](../there-away-or-gone.md).

**Cost.** The command waits for those stores.

**Test.** `test_a_blob_is_away_while_a_store_that_may_have_it_cannot_say`, `test_no_command_drops_anything_or_answers_wrongly_while_stores_are_away`.
