# A sale hid a feed that had stopped (wd5)

**Found by** an outside test of the fixes to the checks.

**How it showed.** A table with two thirds of the orders stopped as a sale began in another, or as a tiny one was added. Every night was published.

**The cause.** Any table that began or grew fourfold at that time was taken for the live heir of an archive.

**The fix.** An heir is also measured by the stopped table's usual day. It must have had under a quarter of that before, and over a quarter on some day since. A table of under three days, or of few sampled rows, has no such measure.

**The cost.** An archive whose heir is far smaller needs one `promote`. A small table that grows to the stopped one's size still looks like its heir (kn3).

**The test** is `test_a_table_that_does_not_take_over_a_stopped_feed_is_not_its_heir`.
