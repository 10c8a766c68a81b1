# la8: one dead store stopped every step after a compaction

**Who found it.** An outside test of faults under load.

**How it showed.** `follow` waited for a copy that had been freed on purpose.

**Cause.** A silent store might have had it, and the wait was for the whole step.

**Fix.** Only the file that must be compared with it waits, with a warning.

**Cost.** None.

**Test.** `test_a_copy_that_is_out_of_reach_holds_up_only_the_file_that_needs_it`.
