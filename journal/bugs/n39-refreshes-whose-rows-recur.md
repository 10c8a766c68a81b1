# n39: wrong ids in a refresh became current if a small relation's rows recur from day to day

**Who found it.** A tester of the fixes. The fix for [n25](n25-a-small-relations-wreck.md) caused it.

**How it showed.** Each full night had half of a shop's regular visitors, and each refresh had all. A refresh in which three quarters of their ids were wrong exited 0.

**The cause.** Each sound refresh returned to the one before it, in that relation, and so did not show what is usual. Only the full nights were left, which lose half.

**The fix.** Lost nodes are judged both with and without the runs in which only that relation returns, and the stricter limit counts.

**The test.** `test_refreshes_whose_rows_recur_still_show_how_few_nodes_a_refresh_loses`.

**The cost.** None that we saw.
