# The refresh at midnight held every night (us1)

**Found by** an outside test of a week of nights and refreshes on a bucket.

**How it showed.** The night `2026-03-09` ran after the refresh `2026-03-10T00:00`, on the very same rows. It was held for its date, and was never exported.

**The cause.** A day counted as earlier than the moment at which it ends.

**The fix.** One date is before another only if it also ends earlier. A night that lacks rows of a later refresh is still held, since it would take them from readers. So the guide now says to make the night one of the hourly runs.

**The test** is `test_a_day_is_not_before_the_midnight_that_ends_it`. The Airflow example has no refreshes yet, and no test runs such a schedule for days.
