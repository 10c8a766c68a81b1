# A rollback stopped an open reader's groups (wc8)

**Found by** an outside test of the fixes to exports and deadlines.

**How it showed.** On a cluster, `groups()` with no `out` raised once its run had been rolled back.

**The cause.** Its table of suspects was exempt from rollbacks only with no cluster.

**The fix.** The record of such a table is always due, and commits no delivery. That costs nothing.

**The test** is `test_a_rollback_does_not_concern_a_table_of_suspects`.
