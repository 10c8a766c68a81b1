# An attribute that many products gained was taken for a false hub (ue4)

**Found by** an outside test of the fixes to the checks.

**How it showed.** In a catalogue of `kind = "state"`, "in stock" went from 50% of the products to 62%, and the night was held.

**The cause.** Hubs were compared one by one as if their rows stayed, although the table declares that they do not.

**What was tried.** If all of a relation's tables are states, a node's gain counts from twice its size beside the rest: from 67% if it had half, and from 8% if it had 4%.
Leaving states out altogether would have passed a broken join that gives one of 25 stores a fifth of the shoppers. The factor is a judgement, and no real catalogue was measured.

**That is undone.** A broken join that took one of five stores from 20% of a state's rows to 38% became current, and passing a wreck is the worse mistake.
No rule can tell the two apart: "in stock" goes from 50% to 62% after a delivery, and also after a join that fills in that value. The reason now names `max_turnover`, which settles it for good.

**The test** is `test_a_states_rows_may_move_between_values_but_a_false_hub_is_held_there_too`. A second reader checked the pair, and it is now among [the limits](../../docs/limits.md#what-the-checks-cannot-tell).
