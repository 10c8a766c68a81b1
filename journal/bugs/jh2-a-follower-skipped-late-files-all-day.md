# jh2: a follower that began in an outage skipped late files

**Who found it.** An outside test of the core under faults.

**How it showed.** It warned that the night had no list of files, and took no late file after the stores were back.

**Cause.** `BlobLostError` stood for an outage too, and `read_roster` suppressed it.

**Fix.** An outage has an error of its own. See [there, away or gone](../there-away-or-gone.md).

**Cost.** The command waits for those stores.

**Test.** `test_a_blob_is_away_while_a_store_that_may_have_it_cannot_say`, `test_no_command_drops_anything_or_answers_wrongly_while_stores_are_away`.
