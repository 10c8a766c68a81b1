# we4: two hours' unfinished writes completed each other

**Who found it.** An outside test of the fixes to input.

**How it showed.** 300 of 700 nodes had no vector.

**Cause.** The fix of uf6 pooled parts whose names end in different times. One whole write and two halves have the same names.

**Fix.** That guess is gone, and both are refused. So is a short write with no date in its path, however old its rows (we6), since that is also wa1.

**Cost.** Such parts must be renamed.

**Test.** `test_two_hours_unfinished_writes_do_not_complete_each_other`.
