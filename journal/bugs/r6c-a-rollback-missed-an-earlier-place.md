# A rollback missed the place that a run had been given earlier

**Who found it.** A reviewer of the fix for [r6](r6-a-rolled-back-night-was-delivered.md).

**How it showed.** A writer was paused before its mark, and the run's ID was repeated with another `--export`. After a rollback had ended without a warning, the writer woke, and `_SUCCESS` appeared in the first place.

**Cause.** A run has one record of its own export. The new request replaced it, so `rollback` did not know of the first place.

**Fix.** The record keeps the unfinished exports that it has replaced, by a compare-and-swap, and `rollback` deletes the drafts at each.

**Test.** `test_a_rollback_stops_a_mark_at_a_place_that_the_run_was_given_earlier`.

**Cost.** One more field, and one more read for each request. `rollback` also warns if it cannot reach an earlier place. A request by a command of 0.3 keeps no such list.
