# st3: a killed upload's leftovers stalled the night

**Who found it.** An outside test of the stores and retention.

**How it showed.** The night waited for room that a dead upload kept, until it was cancelled.

**Cause.** Retention passed only once during a run.

**Fix.** It goes on passing while the run waits. If a disk is full, the driver itself frees the uploads and snapshots whose holds have lapsed, without waiting for their day to end. A first try left that to retention, which rests fifty times as long as a pass took, and the night still stalled on a loaded machine.

**Cost.** A writer that was only paused must then copy again.

**Test.** `test_a_driver_that_waits_for_room_frees_what_dead_writers_left`, `test_a_run_that_waits_has_leftovers_and_surplus_copies_freed`, `test_a_lapsed_upload_gives_way_and_then_confirms_nothing`.
