# jh8: a repeated run took an outage for changed input

**Who found it.** An outside test of the core under faults.

**How it showed.** The repeated command failed the queued run, and published other rows under its ID.

**Cause.** `BlobLostError` stood for an outage too, and `Submitter._as_recorded` suppressed it.

**Fix.** An outage has an error of its own. See [there, away or gone](../there-away-or-gone.md).

**Cost.** The command waits for those stores.

**Test.** `test_a_repeated_command_waits_for_a_listing_that_is_away`.
