# we3: a write of a day in Tokyo lacked its one part inside the window

**Who found it.** An outside test of the fixes to input.

**How it showed.** 287 of 687 nodes had no vector.

**Cause.** The fix of wa1 took the day in the path for a day in UTC.

**Fix.** Near the window, the parts must overlap in time, which shows that the write is not in that order.

**Cost.** The next day's write refuses the night while only one part has come.

**Test.** `test_a_write_in_the_order_of_time_is_excused_only_far_from_the_window`.
