# Merged segments of the erased list were not repaired

**Who found it.** A reading of the code, after lh1.

**How it showed.** A night pins the list's segments as they are at its snapshot. Once later erasures had merged those, no repair, `verify` or scrub looked at them. Two stores that were replaced in turn could then stop that night, or its steps.

**Cause.** The inventory named only the segments of the home's own list.

**Fix.** It also names those of each list that a night keeps. Repairing every segment on the stores was the other option. That would list all stores at each look, and report what a killed `erase` had half written.

**Cost.** The leader reads one small blob for each kept night, once. The list of a table that is being written (`recommend --out`) is not covered: that command fails, and can be repeated.

**Test.** `test_a_merged_segment_is_repaired_while_a_night_names_it`.
