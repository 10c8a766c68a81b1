# rb2: a restore hides a night's delivery from a rollback (open)

**Who found it.** An outside test of the fix of [qc2](qc2-a-restore-let-a-rolled-back-run-be-marked.md).

**How it showed.** A backup was taken during a night's export, whose writer was then paused at its mark. After `restore`, `rollback` exited 0. The writer woke, marked the export and exited 1.

**Cause.** The delivery was committed after the backup, so the rollback knows nothing of it. Only writers with no record look again after their mark.

**Why it is open.** To stop every open export of the restored catalog would let a rehearsal's rollback reach into the original's places, and would miss an export that began after the backup. Another was built [with the fix of au9](au9-a-later-rollback-only-warns.md), and not taken: `restore` carries over the open deliveries, and the exporter looks again after its mark. It closed this case, but not that of a lost catalog, a race with the switch, or `cluster restore`.

**Test.** `test_a_rollback_after_a_restore_stops_the_paused_export_of_a_night`, which is expected to fail.
