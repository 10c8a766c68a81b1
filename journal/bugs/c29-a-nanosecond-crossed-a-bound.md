# c29: a time just before a window's bound was rounded across it

**Found by** a tester of the clients and connectors; a developer reproduced it.

**How it showed.** A row from the last nanosecond before `until` was left out, if it was a number in a CSV file, or if it was before 1970.

**Cause.** Text went through a float, which rounds such numbers. Integers were divided towards zero.

**Fix.** Whole numbers in text are read as integers, and all are rounded down.

**Test.** `test_the_last_nanosecond_before_a_bound_is_before_it`.

**Cost.** Nanoseconds in text are parsed twice.
