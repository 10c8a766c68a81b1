# lg5: originals and their rewrites that a follower met together were counted twice

**Who found it.** An outside test of the new rule for copies.

**How it showed.** The lake had 10,015 rows, and the step 12,015.

**Cause.** New files were judged in the order of their rows' times, so the two kinds took turns, and each was only partly a repeat.

**Fix.** They are judged in the order in which they were written. Files that a store dates to the same second still go by their rows.

**Cost.** None.

**Test.** `test_a_follower_may_meet_originals_and_their_rewrites_together`.
