# An import whose rows had other ids became current (wd2)

**Found by** an outside test of the fixes to the checks.

**How it showed.** A growing log began with an import of one date. A join gave those rows, 40% of all, other products, and the night was published.

**The cause.** Rows with other ids seem gone, so their day was taken to have expired. The fix for ng1 then left out its events, which were the only evidence.

**The fix.** A day's events are left out only if it also has under half as many rows as before.

**The cost.** Late rows can again look like other ids on a day that expires from one table while a larger one keeps it.

**The test** is `test_an_import_whose_rows_have_other_ids_has_not_expired`.
