# n10: a backfill of a log whose edges recur became current

**Who found it.** The tester of the fix for [n9](bug-n9-the-end-of-a-sale-was-held.md), which caused it.

**How it showed.** Households ordered the same products again and again. In a home of refreshes, a missed day became current beside today's table of sellers.

**The cause.** Until a home has seen a relation go on, it holds a night only if enough distinct edges are gone. The last days had brought few new ones.

**The fix.** The share of rows that are gone counts too.

**The test.** `test_a_backfill_of_a_log_whose_edges_recur_is_held_on_the_second_night`.

**The cost.** None that we saw.

**Still open.** The same tester showed it again with a sliding window, which keeps its count of rows. Nothing has been tried for that.
`test_a_backfill_of_a_window_whose_edges_recur_is_held_on_the_second_night` is expected to fail.
