# `low_disk` kept no checkpoint (kn27)

**Found by** an outside test of what the documents admitted.

**How it showed.** Both Dask workers were lost after the stitch, and the run went back to its first step.

**The cause.** `low_disk` freed each checkpoint once it had been read.

**The fix.** Checkpoints that lie in the home are kept, unless the run has had to wait for room. Each also has one cached copy on a worker, so `low_disk` spares less there. That was not measured.

**What is left.** On bare machines both copies are on the disks that `low_disk` must spare, and [the full size](rehearsing-the-full-size.md) needed that room. `set_aside` reads the raw arcs after `pack`, which keeps them through the stitch. Moving it before that checkpoint is the thing to try.

**The test** is `test_low_disk_keeps_a_checkpoint_that_lies_in_the_home`.
