# ze2: a write after the window still refuses some runs

**Who found it.** An outside test of the fixes to input.

**How it showed.** Two of three parts had come of the next hour, of the next day in New York, or of the next day of a lake with one late row. The run exited 2.

**Cause.** The fix of za4 knows only whole days of UTC.

**Fix.** None. Three looser rules each let missing rows through (wa1, we3, ya1), and a refusal loses nothing. Reading the hour from the path was not tried.

**Cost.** None.

**Test.** `test_the_next_hours_unfinished_write_stops_no_run`, an expected failure.

**Later.** [One rule](../the-zone-of-an-unfinished-write.md) mended this and za4.
