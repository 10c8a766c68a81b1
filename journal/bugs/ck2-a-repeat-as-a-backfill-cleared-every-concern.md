# A repeat with `--backfill` cleared every concern (ck2)

**Found by** an outside reading of the code, and then shown with a real catalog and scripted runs.

**How it showed.** A run's edges ended 30 days in the future, and before those of the current run. Begun as a backfill it was held. Repeated as one, it got exit code 0 and was due for export.

**The cause.** The repeat emptied the list of concerns, and did not judge the run again.

**The fix.** It is judged as if it had been begun as a backfill. Comparisons with the current run still go, since no backfill has those. That costs nothing.

**The test** is `test_a_night_that_would_be_held_as_a_backfill_is_not_let_out_by_a_repeat_as_one`.
