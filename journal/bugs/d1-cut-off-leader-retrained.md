# d1: a leader that could not reach two stores had saved partitions trained again

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Every 15 minutes the run went back to `parse`, for ever, though every copy was sound.

**The cause.** A store that did not answer counted as one that had no copy, and only the leader counted the copies before publication.

**The fix.** A saved partition is trained again only after the wait, and if a last audit shows it to be surely lost (s5). A leader that cannot reach some stores asks two workers to count, and a blob of which either finds both copies is whole.

**The test.** `test_a_saved_partition_that_is_only_out_of_reach_is_never_trained_again`, `test_the_workers_count_the_copies_that_the_driver_cannot_reach`, `test_a_blob_is_short_only_if_no_worker_counts_all_its_copies`.

**The cost.** As s5: with both holders gone for good, the run waits for an operator. A repair's request has a new field; an older worker ignores it, and counts nothing.
