# rb2: a restore hides a night's delivery from a rollback (open)

**Who found it.** An outside test of the fix of [qc2](bug-qc2-a-restore-let-a-rolled-back-run-be-marked.md).

**How it showed.** A backup was taken during a night's export, whose writer was then paused at its mark. After `restore`, `rollback` exited 0. The writer woke, marked the export and exited 1.

**Cause.** The delivery was committed after the backup, so the rollback knows nothing of it. Only writers with no record look again after their mark.

**Why it is open.** It was found late, and no fix was built. To stop every open export of the restored catalog would let a rehearsal's rollback reach into the original's places, and would miss an export that began after the backup. Left to try: the same look after the mark, for which the exporter needs the home.

**Test.** `test_a_rollback_after_a_restore_stops_the_paused_export_of_a_night`, which is expected to fail.
