# n25: a small relation's wreck held the sound night, and then excused the next wreck (partly open)

**Who found it.** It was suspected from the code, and a developer reproduced it.

**How it showed.** A relation with 2% of the edges had wrong ids, and was promoted. The sound night after it exited 3. Once that was promoted too, the same wreck became current.

**The cause.** A night was known to return to an earlier one only if that changed 5% of the whole graph's edges.

**The fix.** The census has a short sketch of each of the 32 largest relations. A relation that returns by a fifth of its sketch does not show what is usual for it, [where that makes the limit stricter](n39-refreshes-whose-rows-recur.md).
The margin is wider than the graph's, so that the noise of a relation that changes fast excuses no wreck.

**The test.** `test_a_small_relations_wreck_excuses_no_other`. `test_an_old_copy_of_a_small_relations_window_is_not_the_end_of_a_wreck` guards the other side.

**The cost.** Up to 18 kB in the census.

**Still open.** It is as before if under about 40 of the wrong edges are in the graph's sample of 50,000 rows, or if they are under about an eighth of their relation. The same test is expected to fail with a relation of 36 edges.
We tried to measure the margin by the bins that the relation uses, with at least ten. That held the second wreck of 36 edges.
But it also held the later sound nights of a relation of 16 edges that begins to alternate between two sets of nodes, which become current today. Those are, row for row, a wreck, its end and the same wreck. So it is left out.

The sound night after the wreck is still held. To excuse a returning relation's lost nodes published an old copy of a short window. To do so only after a night that had lost too many [did too](n35-a-refresh-went-back-to-yesterdays-window.md).
`test_a_small_relations_wreck_holds_no_sound_night` and `test_the_permuted_ids_of_a_type_with_few_of_the_edges_hold_no_sound_night` are expected to fail.
