# n31: rows that returned in one relation excused wrong ids in another (partly open)

**Who found it.** A tester of the nightly run.

**How it showed.** One night lacked a sixth of the orders, which is allowed. On the next they were whole, and every seller had another's id. It became current.

**The cause.** A night that returned to an earlier one, by all of its edges, was excused for every drift and every lost or renamed node.

**The fix.** A relation that [its own sketch](n25-a-small-relations-wreck.md) shows to leave both of those nights is still judged. So is the drift of a type that has only such relations.

**The test.** `test_the_return_of_one_relations_rows_excuses_no_wrong_ids_in_another`.

**The cost.** It [held the end of some wrecks](n38-a-wrecks-neighbours-drifted-back.md), which is mended.

**Still open.** Wrong ids are still excused if they are in the relation that returns, or are too few for their own relation's sketch to show.
The sketches then look like those of a night that ends a promoted wreck, which must not be held. `test_the_return_of_a_relations_rows_excuses_no_drift_in_it` is expected to fail.

We tried to excuse drift only if a night of the spell had itself drifted by half of what is allowed. That held a fifth of the items permuted, and changed no verdict in the other tests of the checks.
But it held the sound night after a flood of spam that had become current by itself. The spam moved nodes that had one edge, which do not count as having drifted far. On the way back they had several, and 54% to 68% did. So it is left out.

`test_the_return_of_a_relations_rows_excuses_no_wrong_ids_in_it` is expected to fail too. Its wreck, a tenth of the items, passes even with no excuse: too few drift, and the rows that last night lacked hide the renaming.
