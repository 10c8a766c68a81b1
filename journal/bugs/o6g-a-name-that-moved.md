# o6g: a store whose host name was pointed at a new machine looked whole

**Found by** a tester who tried to break the fix of [o6f](o6f-a-moved-store-looked-whole.md).

**How it showed.** Two stores were replaced in turn by changing DNS, with the old machines left on and `cluster status` clear in between. Nine blobs were lost.

**Cause.** The leader asked the new machine for its mark, but counted copies over its open connections, which still led to the old one.

**Fix.** It gives up its connections whenever it hears of a new start, before it counts.

**Test.** `test_a_leader_connects_afresh_before_it_counts_a_store_that_has_started`, `test_no_connection_outlasts_reconnecting_even_if_it_was_in_use`.

**Cost.** The leader shakes hands with every store again after any of them has started.

**Found later,** by another such tester. Workers kept their connections to the old machines, so the next night waited for a blob that only the new ones had.
A client now gives up its connections when a read fails, and uses none for more than five minutes, unless [DNS is down](o6h-an-outage-of-dns-cut-open-connections.md). That costs a handshake with each store so often. The test is `test_a_connection_that_may_lead_to_a_stores_old_machine_is_given_up`.
