# A market that came by refreshes held the night (ni7)

**Found by** an outside test of many nights and refreshes.

**How it showed.** Three small refreshes brought a new market, and the night was held for a fall of recall from .880 to .683.

**The cause.** The refreshes handed on a score from before the market, while its nodes no longer counted as new.

**The fix.** Every refresh is scored, as for kn18, so the score and the nodes are those of one run.

**The cost.** That of kn18.

**The test** is `test_a_market_that_came_by_refreshes_holds_no_night`.
