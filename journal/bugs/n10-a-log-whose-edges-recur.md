# n10: a backfill of a log whose edges recur became current

**Who found it.** The tester of the fix for [n9](n9-the-end-of-a-sale-was-held.md), which caused it.

**How it showed.** Households ordered the same products again and again. In a home of refreshes, a missed day became current beside today's table of sellers.

**The cause.** Until a home has seen a relation go on, it holds a night only if enough distinct edges are gone. The last days had brought few new ones.

**The first fix** counted the rows that were gone, too. The same tester showed the bug again with a sliding window, which keeps its count of rows.

**The fix.** Neither count says what is missing, and the dates do. The census has the last 32 days on which each log has rows.
A night lacks a stretch if last night's log had rows after its end on a quarter as many days as is usual for it. A sale comes after a longer silence.

The same edges and the same count also passed for a correction of the dates. Now the newest edges must be the same ones, too.

**The tests.** `test_a_backfill_of_a_log_whose_edges_recur_is_held_on_the_second_night`, the same for `a_window`, and [the table of scenes](../which-table-is-outdated.md).

**The cost.** 32 numbers for each log. Until a home remembers full nights on three days, a sale that ends needs a `promote` if it began within about four days of the table's other newest rows.
That is, row for row, a backfill of a log whose last days were quiet, and those were missed before.

A tester found one more cost. A night that an earlier build of 0.4.0 recorded has no days, so nothing tells a sale's end from a backfill, and both are held while that home is young. Homes of 0.3.0 have no logs, and are not affected.
