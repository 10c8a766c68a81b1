# n14: refreshes counted as nights, so a wreck was excused and sound nights were held

**Who found it.** A tester of the nightly run.

**How it showed.** With three refreshes a day, a night that lacked half of the shoppers was promoted. Two nights later the same wreck became current.
And after one night with a junk relation, and one refresh that still had it, every sound night was held.

**The cause.** [The excuse](r10-a-lost-feed-was-excused.md) for a return to how things were counted runs. A home remembers only its last few refreshes, so recent days outvoted the older ones.

**The fix.** A refresh that is like the run before it does not count, if the full nights around it are within a day and a half, by the clock and by their newest edges.
Otherwise it may be a night of its own, as in a home that has one full night a week.

**The tests.** `test_the_refreshes_of_a_promoted_wreck_do_not_excuse_the_same_wreck` and `test_the_refreshes_of_a_bad_night_do_not_hold_the_good_one_after_it`. `test_refreshes_on_other_days_count_as_nights` guards the other side.

**The cost.** The home remembers when each night's snapshot was taken. A relation that lasts for under a day and a half, and through no two full nights, may go without a hold. Several full runs on one day still count as several nights.
