# Erasing the last buyer held the night (uf4)

**Found by** an outside test of the fixes to the order of runs.

**How it showed.** Runs had `--window` and no date. The night that erased the owner of the newest row ended 96 s earlier, and was held since "it would undo" the current run. Readers kept that person.

**The cause.** The window's end was taken from the newest edge, and then treated as if the user had stated it. No run continues one that has seen anything after a stated end.

**The fix.** The record says that the end was inferred, and such an end has the hour of slack that a run without a window has. A backfill and a stated end have none.

A run that is rightly held as one that "would undo" another still exited 3 when it was repeated with `--backfill`. It now becomes a backfill, and its reason says so.

**The tests** are `test_the_owner_of_the_newest_row_may_be_erased_from_a_window_without_a_date` and `test_a_refresh_that_ends_just_before_the_night_may_be_repeated_as_a_backfill`.
