# m2b: many dates in the future became current

**Who found it.** The developer who mended [m2](m2-a-wrong-date.md), which left it open.

**How it showed.** If over 3% of the rows have wrong dates that go on from the true ones, the log seems to end with them. Every true edge then counts as old, and the night became current.

**Cause.** Only a clock can tell such rows from a log that goes on, and a task may not look at one.

**Fix.** Whether a night becomes current is no part of its bits, so that decision may use the time of its snapshot. A night is held if its edges end over 31 days after both that time and the current run's edges, unless `--as-of` is given.
Asking for both lets a log resume after a pause, and lets bookings and made-up nights run ahead of the clock. It also means that a wrong clock alone holds no ordinary night.

**Tests.** `test_a_night_whose_dates_leap_into_the_future_is_held_and_holds_no_other` and `test_dates_may_leap_to_the_present_or_run_ahead_by_small_steps`.

**Cost.** A log whose true dates do leap so far ahead needs one `promote`.

**Open.** A first or fresh night is compared with nothing, and a log of bookings rightly ends in the future. Wrong dates that end before next month are believed too.
