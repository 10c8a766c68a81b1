# The refresh at midnight held every night (us1)

**Found by** an outside test of a week of nights and refreshes on a bucket.

**How it showed.** The night `2026-03-09` ran after the refresh `2026-03-10T00:00`, on the very same rows. It was held for its date, and was never exported.

**The cause.** A day counted as earlier than the moment at which it ends.

**The fix.** One date is before another only if it also ends earlier. A night that lacks rows of a later refresh is still held, since it would take them from readers. So the guide now says to make the night one of the hourly runs.

**The test** is `test_a_day_is_not_before_the_midnight_that_ends_it`.

**The schedule.** A night at a fixed hour is lost whenever the refresh before it runs long, since the scheduler then skips that hour. With two jobs, a refresh overtakes the retry of a failed night.
So one job makes a full night until the day has one, and refreshes from then on. The guide and `graphquilt_hourly` do that. Its cost is that a held night is trained again at each turn, until someone settles it.
Beside another scheduler's refreshes, the nightly DAG now reads as far as they have, and a retry that was overtaken is exported as a backfill.
`test_with_hourly_refreshes_each_day_has_a_night_that_is_current_and_exported` runs four days with crashes, retries and a skipped midnight, and the two tests after it have the overlaps.
