# A paused `groups` marked a place that had been emptied (tb3)

**Found by** an outside test of exports, tables and groups.

**How it showed.** The command was paused, and its place was emptied for the next run. It woke, wrote `_SUCCESS` there, and exited 0.

**The cause.** `groups` wrote its own mark, with no look at the claim or the files.

**The fix.** It marks its place with the code that every export uses, which costs a few more requests.

**The test** is `test_no_place_is_marked_that_was_emptied_meanwhile`.
