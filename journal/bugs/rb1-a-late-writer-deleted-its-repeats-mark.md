# rb1: a writer from before a restore deleted its repeat's mark

**Who found it.** An outside test of the fix of [qc2](qc2-a-restore-let-a-rolled-back-run-be-marked.md), which had caused it.

**How it showed.** `groups --out` was paused at its mark. The home was restored, and the same command exited 0. The first writer woke, and deleted `_SUCCESS`.

**Cause.** It took back any mark once its catalog had been replaced, whoever had made that.

**Fix.** It opens the home again, and takes the mark back only if the run has been rolled back there. It exits 3 either way.

**Cost.** None, unless the home was restored meanwhile.

**Test.** `test_a_writer_from_before_a_restore_spares_the_mark_of_its_repeat`.
