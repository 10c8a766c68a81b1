# lg2: a compaction whose originals went one by one was counted twice

**Who found it.** An outside test of the new rule for copies, which had caused it.

**How it showed.** Two originals were deleted 40 and 46 seconds after their rewrite, and the step had 9,020 rows for 6,020.

**Cause.** Once the first had gone, only half of each new file repeated one that was there, and the wait was over.

**Fix.** A file also has little else if nearly all that is not excused is repeats, and those are over a tenth of it. Without that floor, the random lakes lost one real repeat in a large compaction. One that had little else stays so while few of its rows are new, and otherwise waits anew. To count every excused row as a repeat would have lost the real repeats of a file that is compacted while they wait.

**Cost.** A few real repeats in a compaction whose originals stay for over 30 s may wait for the night, with a warning.

**Test.** `test_originals_may_go_one_by_one_long_after_their_compaction`.
