# n42: a window that is trimmed less often than weekly was held

**Found by** a tester of the fixes. The fix for [n37](n37-growth-was-judged-for-the-whole-graph.md) caused it.

**How it showed.** Six weeks of orders were trimmed every fortnight, and kept one row of 1970. Each trim was held for its loss of 24%.

**Cause.** No remembered night had moved the window, so it passed for a log that only grows.

**Fix.** A night that keeps the newer half of last night's sampled rows has been trimmed, and is judged as before n33.

**Test.** `test_a_log_that_has_grown_may_be_trimmed_though_it_keeps_a_very_old_row`.

**Cost.** A log that grows fast may lose part of its older half, if it was about that small within the week.

**Found later,** by another such tester. A trim was still held if it took the oldest table whole, or if the log had over eight tables, and so no sample.
The oldest tables may now go, and a log with no sample is judged as before n33: `test_so_may_one_that_has_a_table_for_each_period`.
