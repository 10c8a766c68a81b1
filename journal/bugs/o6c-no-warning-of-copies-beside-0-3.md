# o6c: there was no warning of copies beside nodes of 0.3

**Who found it.** A tester who tried to break the fix of [o6](o6-a-replaced-store-looked-whole.md).

**How it showed.** The stores were upgraded by replacing their machines, before the leader, as the runbook orders it. The new `cluster status` had no warning after the first, and the second took a blob's last copy.

**The cause.** A leader of 0.3 does not say what it has counted, and a store of 0.3 does not say that it has started. That was shown as if all were well.

**The fix.** If the leader or a store is of 0.3, `cluster status` counts the copies of every precious blob itself. It warns if one is short, and also if the count fails or takes over 3 s.
A warning that stood for the whole upgrade would have told the operator nothing.

**The test.** `test_status_counts_the_copies_itself_beside_nodes_of_0_3`.

**The cost.** Until the leader and the stores are upgraded, `cluster status` takes up to 3 s longer, and audits the stores. In a home too large to count in that time the warning stays, and `verify` must tell.
The `cluster status` of 0.3 itself still has no such warning.
