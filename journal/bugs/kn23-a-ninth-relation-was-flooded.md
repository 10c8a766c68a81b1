# kn23: unsold products took half of a ninth relation's lists

**Found by** an outside test of the known issues.

**How it showed.** In a shop with nine kinds of event, they had 49.5% of the places for the rarest.

**Cause.** Only the eight largest relations were tried, and the others were not lowered.

**Fix.** Up to 128 lifts are fitted. One that is not fitted is -8, which puts unsold nodes after all others.

**Test.** `test_for_every_relation_and_for_none` and `test_a_relation_that_was_not_tried_gives_them_no_place`.

**Cost.** Each further relation costs a scan of the type by its judges.
