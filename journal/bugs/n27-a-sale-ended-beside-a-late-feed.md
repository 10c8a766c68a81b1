# n27: the end of a sale was held beside a feed that comes late

**Who found it.** A tester of the nightly run. The fix for [n20](n20-a-table-for-each-day.md) caused it.

**How it showed.** A table that seldom gains a row had a sale for one night. Every later night exited 3.

**The cause.** The sale lifted the table to the late feed's place in the order of their ends. So it took over that feed's history, and seemed to go on usually.

**The fix.** A place counts only if tables follow each other in it: last night's began after an earlier one had ended, or tonight's has none of its rows.

**The test.** The scene `a_sale_ends_beside_a_feed_that_comes_late` in `test_stale_logs.py`.

**The cost.** None that we saw.
