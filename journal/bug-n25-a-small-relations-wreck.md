# n25: a small relation's wreck held the sound night, and then excused the next wreck (partly open)

**Who found it.** It was suspected from the code, and a developer reproduced it.

**How it showed.** A relation with 2% of the edges had wrong ids, and was promoted. The sound night after it exited 3. Once that was promoted too, the same wreck became current.

**The cause.** A night was known to return to an earlier one only if that changed 5% of the whole graph's edges.

**The fix.** The census has a short sketch of each of the 32 largest relations. A relation that returns by a fifth of its sketch does not show what is usual for it.
It is excused for its lost nodes if a remembered night lost too many as well. Our first try left that out, and so excused an old copy of a short window.
The margin is wider than the graph's, so that the noise of a relation that changes fast excuses no wreck.

**The test.** `test_a_small_relations_wreck_holds_no_sound_night_and_excuses_no_other`. `test_an_old_copy_of_a_small_relations_window_is_not_the_end_of_a_wreck` guards the other side.

**The cost.** Up to 18 kB in the census.

**Still open.** It is as before if under about 40 of the wrong edges are in the graph's sample of 50,000 rows, or if they are under about an eighth of their relation. The same test is expected to fail with a relation of 36 edges.
And a relation's return excuses neither renamed nodes nor drift, which is measured by type and may have another cause. `test_the_permuted_ids_of_a_type_with_few_of_the_edges_hold_no_sound_night` is expected to fail.
