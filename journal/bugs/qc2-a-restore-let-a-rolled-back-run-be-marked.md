# qc2: after a restore, a rolled-back run's groups were marked

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** `groups --out` was paused. The home was restored, and `rollback` exited 0. The writer woke, marked the groups complete and exited 0.

**Cause.** A writer took a replaced catalog for one that has lost its run, which no rollback can leave. And a delivery that it had committed before the restore is not in the restored catalog.

**Fix.** A writer whose catalog was replaced marks nothing, and exits 3. It looks again after its mark, and takes that back if the catalog was replaced meanwhile by one that has rolled its run back. So a mark may show for a moment, as for a client that may only read.

**Cost.** One more read of the catalog. A run that was opened before a restore must be opened again to write groups, as for a table.

**Test.** `test_a_rollback_after_a_restore_leaves_no_mark_of_a_writer_from_before`.
