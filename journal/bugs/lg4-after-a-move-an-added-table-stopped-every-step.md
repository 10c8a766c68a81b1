# lg4: after a table's move, an added table stopped every step

**Who found it.** An outside test of the fix of ju8, which had caused it.

**How it showed.** The new table was said to be read in another way.

**Cause.** Once a step had read the moved table, that no longer stood in for the night's.

**Fix.** Any table that the night did not have may stand in for one that has left.

**Cost.** None.

**Test.** `test_a_table_may_be_moved_and_another_be_added`.
