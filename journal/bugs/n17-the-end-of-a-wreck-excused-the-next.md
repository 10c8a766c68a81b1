# n17: a promoted wreck and its end excused the same wreck

**Who found it.** The tester of the second fix for [n4](n4-a-refresh-that-moved-the-window-was-held.md), which caused it.

**How it showed.** A refresh with wrong ids was promoted. Two refreshes later the ids were mended, and two after that the same wreck became current.

**The cause.** The mending loses as many nodes as the wreck, and was known for a return only if it came directly after it. So the two passed for a window that moves with every second run, though they were hours apart.

**The fix.** A run that returns to any remembered one does not show what is usual. Refreshes have the same turn only if a day, or exactly one full night, lies between them.
A twin: the only other refresh that a home remembers no longer says what a refresh may lose, unless the dates show a window move.

**The tests.** `test_a_refresh_with_wrong_ids_and_a_later_return_from_it_do_not_excuse_another` and `test_refreshes_have_the_same_turn_only_if_they_are_a_day_apart`.

**The cost.** If a day's only refresh moves a window without dates, its first two moves need a `promote`, as with several.
