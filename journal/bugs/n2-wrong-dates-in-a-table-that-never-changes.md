# n2: wrong dates in a table that never changes held every later night

**Found by** a tester who attacked the recent fixes.

**How it showed.** Orders had no times, and a small table that did not change had some. One night wrote them nine hours late, and was published. Each sound night after it was held.

**Cause.** [c1](c1-an-undated-table-excused-a-backfill.md) let only the dated edges show that a night moves on, and these never did.

**Fix.** If the dated edges are last night's own, by their sketch and by each relation's count, only their dates can be older. Then the whole graph shows whether the night moves on.

**Test.** `test_wrong_dates_in_a_table_that_does_not_change_hold_no_later_night`.

**Cost.** None beyond the counts of [n5](n5-a-dated-table-excused-a-backfill.md).
