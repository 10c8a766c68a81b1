# la5: a driver's wrong clock stopped `follow`, and turned a step into a night

**Who found it.** An outside test of wrong clocks.

**How it showed.** A night that was seconds old was "made over two days ago".

**Cause.** Its age was the difference of two machines' clocks.

**Fix.** A night is no older than its newest file. A follower whose own clock is days ahead still stops, and says why.

**Cost.** None.

**Test.** `test_a_night_whose_drivers_clock_was_days_behind_takes_steps`.
