# Erasing one person held the night (ni6)

**Found by** an outside test of many nights and refreshes.

**How it showed.** The person had the newest rows of a table of friends, in both directions.

**The cause.** Sources and targets were counted apart, so one person's 20 friends made 21 nodes at each end.

**The fix.** The loss is also reckoned by whichever end of each row has lost more.

**The cost.** None that is known.

**The test** is `test_a_person_at_both_ends_of_the_newest_rows_may_be_erased`.
