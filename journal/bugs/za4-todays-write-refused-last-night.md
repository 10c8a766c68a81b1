# za4: today's unfinished write refused last night

**Who found it.** An outside test of the fixes, at d3031cf2.

**How it showed.** With two of today's three parts there, the run for yesterday exited 2.

**Cause.** The fix of ya1 allowed for every time zone, so the next day always touched the window.

**Fix.** If all the table's whole files keep to the days of UTC that their paths name, so does the unfinished write.

**Cost.** A table east of UTC that never had a row before UTC's midnight may miss its first such rows for a night, as it would any that came late.

**Test.** `test_whole_days_show_the_zone_of_an_unfinished_one`.
