# n18: after a weekend, Friday's refreshes counted as nights

**Who found it.** The tester of the fix for [n14](n14-refreshes-counted-as-nights.md).

**How it showed.** As n14 did, if no full night ran on the day after the bad one. Sound nights were held, or the same wreck became current again.

**The cause.** A refresh was part of its full night only if the next full night came within a day and a half.

**The fix.** Otherwise it is part of the last run that counted as a night, if it comes under nine tenths of a day after that, by the clock and by its newest edge.

**The test.** `test_a_weekend_makes_no_nights_of_fridays_refreshes`.

**The cost.** None.
