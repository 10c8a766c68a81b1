# h4: scratch that was corrupted once made a run start over several times

**Found by** the tester who held histories against the list of promises.

**How it showed.** After 15 s of rot, a night in a bucket went back to `parse` three more times, and broke `runs_finish_unaided`. Scratch that a power cut had filled with zeros did the same on a cluster. The bits were right.

**Cause.** Once one blob of scratch was lost, the others were only looked for, and not read. Each corrupt one was met by a later step, whose inputs had been freed again.

**Fix.** If the lost blob is there but corrupt, the others are read.

**Test.** `test_one_corrupt_blob_of_scratch_has_the_others_read`.

**Cost.** All of a run's scratch is read once, whenever a blob of it has only corrupt copies.
