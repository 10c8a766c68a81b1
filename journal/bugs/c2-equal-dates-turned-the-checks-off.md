# c2: dates that had not moved turned off the checks for a backfill

**Found by** a tester of the clients and connectors.

**How it showed.** Orders had no times, and one small table had dates that did not change that week. A missed night, in files three days old, replaced a later one. Without that column it was held.

**Cause.** The tests of the edges and of the files' age were skipped if both runs had any dated edge, though two equal ends say nothing of their order. Logs that are dated by the week had the same gap.

**Fix.** They are skipped only if the night ends clearly after the current one. If every edge is dated, and each remembered night ended after the last, an equal end does name the night. It may then be corrected under any path, as before.

**Test.** `test_dates_that_end_together_do_not_excuse_a_backfill` and `..._old_files`. `test_a_night_that_is_known_by_its_dates_may_be_corrected_under_another_path` guards the exception.

**Cost.** Such nights now bear [the costs of those without times](r24-a-backfill-became-current.md): a correction under another path that only undoes changes, or has older files, needs a `promote`.
[The count on sound nights](../holds-on-sound-nights.md) was repeated afterwards.
