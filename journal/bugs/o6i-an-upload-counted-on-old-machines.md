# o6i: an upload counted its copies on stores' old machines

**Found by** a tester of the operator's tools.

**How it showed.** During an upload, two stores' names were pointed in turn at new machines, and the old ones were left on. The upload exited 0, and 8 of its 21 blobs then had no copy.

**Cause.** The count at its end used the open connections, which still led to the old machines. [o6g](o6g-a-name-that-moved.md) had mended only the leader's count.

**Fix.** An upload or a snapshot gives up its connections before it counts. A first fix kept them unless lookups that took at most 15 s showed DNS to work, and a tester of that fix lost the same blobs with a slow name server.

**Test.** `test_a_connection_that_may_lead_to_a_stores_old_machine_is_given_up`.

**Cost.** A handshake with each store for each count. An upload cannot be confirmed while the stores' names do not resolve. It waits a minute for them, and then exits 1.
At first it did not wait, and then only if no name at all resolved, as two more testers found: `test_copies_are_counted_only_after_a_short_outage_of_dns`.

**Found later,** by yet another tester. That wait was also for the name of a store that had been taken out, and the count then went by the list from before the wait. So blobs were lost if two more were taken out meanwhile.
It now waits only for the listed stores, and reads the list again afterwards: `test_copies_are_counted_on_the_stores_that_are_listed_after_the_wait_for_dns`.
