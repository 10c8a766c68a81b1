# Wrong times became current in a log of two days (wd3)

**Found by** an outside test of the fixes to the checks.

**How it showed.** A refresh had 600 rows dated up to five days too late. It was published, and the mended run was then held for its older edges.

**The cause.** The fix for ue3 made a short log's usual day no larger than the busiest new one. So if all the new days were thin, none was.

**The fix.** That fix is undone. By their counts, such days are just like ordinary days after an import, and passing a wreck is the worse mistake.

**The cost.** [ue3](ue3-days-after-an-import-were-thin.md) is open again.

**The test** is `test_rows_that_are_dated_too_late_are_held_in_a_short_log_with_no_full_new_day`.
