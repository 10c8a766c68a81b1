# hm1: groups passed over an error that followed their mark

**Who found it.** An outside test left it as a lead. It was then reproduced within one process.

**How it showed.** A client that may only read the catalog was marking its groups as the run was rolled back. Its keys then expired, so its last look at the catalog was denied. The call succeeded.

**Cause.** Complete groups may be repeated beside other files, so `Groups.write` passed over any `UsageError` once `_SUCCESS` was there, even its own.

**Fix.** It does so only if the place was complete before it began. The mark stays, as for a writer that is killed just then, but nothing is confirmed.

**Cost.** One more look at the place.

**Test.** `test_groups_that_are_denied_the_look_after_their_mark_are_not_confirmed`.
