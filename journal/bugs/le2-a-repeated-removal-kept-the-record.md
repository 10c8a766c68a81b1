# le2: a repeated `graphs --remove` deleted the blobs and kept the record

**Who found it.** An outside test left it as a lead. It was then reproduced within one process, not on a cluster.

**How it showed.** A removal got no answer, and the graph's keys were written again with new revisions, as `cluster restore` does. The retry succeeded, and the graph was still listed.

**Cause.** The retry knew its parts by their revisions, so it took them for a new graph's. It swept their spaces all the same.

**Fix.** A part is known by its space, which no other upload has. No space that a record still names is swept.

**Cost.** One more scan of the graphs' keys.

**Test.** `test_a_removal_that_is_repeated_across_a_restore_takes_the_record_with_the_blobs`
