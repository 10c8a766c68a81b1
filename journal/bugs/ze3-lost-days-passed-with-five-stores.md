# Lost days passed in a log of five stores (ze3)

**Found by** an outside test of the checks.

**How it showed.** A log of visits to five stores lost two old days inside its window, and became current. So did any log whose day before the loss had four rows.

**The cause.** [A lost day](ck1-a-day-lost-in-the-middle-passed.md), and the 24 hours before it, each needed six nodes at both ends.

**The fix.** Where a table has under six nodes at one end, each row counts by itself there, as it already did among the newest rows.

**Still open** is the quiet day before the loss, which counts only towards the fifth by which a relation may shrink. A window that rolls and leaves a few rows of each day has the same few rows before its lost day, on every night.
A stated window does not tell them apart, since a table may roll sooner than the run's window. Weighing the days before the quiet one might, but an import has full days too. That would be a new guess, and was not built.

**The tests** are `test_a_lost_day_is_held_though_one_end_has_only_a_few_nodes`, and `test_an_old_day_that_is_lost_after_a_quiet_one_is_held`, which is expected to fail.
