# Closing a few stores was taken for a false hub (ni11)

**Found by** an outside test of many nights and refreshes.

**How it showed.** 6 of 60 stores closed, and the night was held since a few nodes had gained 6%. None had gained an edge.

**The cause.** The bar of 1% falls with the relation's rows, so the sum beyond it rose.

**The fix.** That sum counts for no more than the hubs have gained, one by one.

**The cost.** That of ni3.

**The test** is `test_closing_a_few_stores_makes_no_hub_of_the_others`.
