# o6e: the warning of copies went with the leader

**Found by** a tester of the operator's tools.

**How it showed.** A store was replaced, and the leader was killed during the repair. `cluster status` dropped its warning of copies, so a script replaced the next store, and blobs were lost.

**Cause.** [The check](o6-a-replaced-store-looked-whole.md) was skipped unless the leader and the catalog both answered.

**Fix.** It is never skipped: a store is in doubt until the catalog says that it has been counted.

**Test.** `test_status_doubts_a_replaced_store_while_nobody_can_count_its_copies`.

**Cost.** The warning also shows while the catalog or every coordinator is down.
