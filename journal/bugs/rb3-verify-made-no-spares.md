# rb3: `verify` made no spares in a bucket that was synced back

**Who found it.** An outside test of the fix of [zc6](zc6-a-throttled-note.md).

**How it showed.** `aws s3 sync` put a bucket back, and skipped `catalog/last-commit`, which had the same size and was newer. `verify` refused at once, and a delete that was on its way then took the current run's vectors.

**Cause.** `verify` refused a cut copy before it read any blob, lest its hold hide the cut. Reading is what makes the spares.

**Fix.** Since [hm3](hm3-a-reader-made-a-cut-copy-look-whole.md), a hold hides nothing. So `verify` reads all, and refuses afterwards. Such a bucket cannot be told from a cut copy, so the message and the recipe say to copy the note too.

**Cost.** `verify` takes its full time on a copy that it refuses.

**Test.** `test_verify_reads_the_blobs_of_a_copy_that_it_refuses`.
