# wa1: a counted write that lacked its newest parts was published

**Who found it.** An outside test of the fixes to input.

**How it showed.** A write in the order of time lacked its last part, and 300 of 700 nodes had no vector.

**Cause.** The fix of uf5 took the times of the parts that were there for those of the whole write.

**Fix.** A write is excused only if its path names a day outside the window, and its rows are of that day.

**Cost.** An unfinished write with no date in its path refuses the night.

**Test.** `test_the_old_parts_of_a_write_do_not_excuse_its_missing_ones`.
