# st3: a killed upload's leftovers stalled the night

**Who found it.** An outside test of the stores and retention.

**How it showed.** The night waited for room that a dead upload kept, until it was cancelled.

**Cause.** Retention passed only once during a run.

**Fix.** It passes every minute while the run waits. If a disk is full, it frees the uploads and snapshots whose holds have lapsed, without waiting for their day to end.

**Cost.** A writer that was only paused must then copy again.

**Test.** `test_a_run_that_waits_has_leftovers_and_surplus_copies_freed`, `test_a_lapsed_upload_gives_way_and_then_confirms_nothing`.
