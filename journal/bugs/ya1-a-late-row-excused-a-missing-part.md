# ya1: one late row excused a missing part

**Who found it.** An outside test of the clients, at a16345f2.

**How it showed.** A counted write lacked a part that was inside the window, and 292 of 1,092 nodes had no vector.

**Cause.** The fix of we3 took parts that overlap in time as proof that the missing ones have the same times. One late row makes them overlap.

**Fix.** That guess is gone. A write is excused only if its day is outside the window in every zone.

**Cost.** An unfinished write of the day before or after the window refuses the night, until it is whole or renamed. [za4](za4-todays-write-refused-last-night.md) spares tables in UTC.

**Test.** `test_parts_that_overlap_in_time_say_nothing_of_a_missing_one`.
