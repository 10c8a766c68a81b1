# Three late rows held a sound night (wd4)

**Found by** an outside test of the fixes to the checks.

**How it showed.** A lake kept five days by arrival, of 30,000 rows each. Three rows came two days late, and the night on which a peak day expired was held.

**The cause.** The fix for kn34 takes two of a table's oldest rows for its start, unless rows were seen to come late. Only sampled rows were seen so, and a large table samples few.

**The fix.** A table's oldest row has also come late if it outlasts the rows of six sources just after it. That counts from the next run on, since tonight it may be all that precedes a lost day.

**The cost.** More lakes are known to have late rows, and there it takes six sources to mark a start.

**The test** is `test_rows_that_outlast_their_day_came_late_though_no_run_saw_them_come`.
