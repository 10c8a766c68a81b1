# A deal of the day held every night of a one-day window (ue2)

**Found by** an outside test of the fixes to the checks.

**How it showed.** Another product took a tenth of the orders each day, and with `--window 1d` each night was held: "a few nodes have gained 8%".

**The cause.** A hub may take what others have given up by expiry, but that was reckoned on the days that both runs have, and here there are none.

**The fix.** With no day in common, the five largest nodes are compared by rank as well. Allowing all that the old hubs had would have passed a false hub of a fifth among 25 stores.

**The cost.** A broken join that is no larger than yesterday's deal, on a day with no deal, passes in such a window, as it does in a longer one.

**The test** is `test_a_window_of_one_day_may_have_another_deal_each_day_but_no_larger_one_and_no_second`.
