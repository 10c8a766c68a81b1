# An attribute that many products gained was taken for a false hub (ue4)

**Found by** an outside test of the fixes to the checks.

**How it showed.** In a catalogue of `kind = "state"`, "in stock" went from 50% of the products to 62%, and the night was held.

**The cause.** Hubs were compared one by one as if their rows stayed, although the table declares that they do not.

**The fix.** If all of a relation's tables are states, a node's gain counts from twice its size beside the rest: from 67% if it had half, and from 8% if it had 4%.
Leaving states out altogether would have passed a broken join that gives one of 25 stores a fifth of the shoppers. The factor is a judgement, and no real catalogue was measured.

**The cost.** In a state, a broken join that less than doubles a large value passes. A larger sound move is still held, until the relation has a `max_turnover`.

**The test** is `test_a_states_rows_may_move_between_values_but_a_false_hub_is_held_there_too`.
