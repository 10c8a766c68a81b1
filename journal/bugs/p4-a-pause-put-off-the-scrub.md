# p4: a short pause of a store put off the mending of corrupt copies

**Who found it.** The outside review of 3bd8dba.

**How it showed.** After a store had been paused for 45 s, rot that `verify` had found was still there two minutes later.

**The cause.** The scrub rested 49 times as long as it had taken, and waiting counted as work. Nothing else mended a copy that was known to be corrupt.

**The fix.** That of s6, so the repair knows what `verify` found. It asks all four likely holders of a precious blob, since a pause leaves third copies, which may rot too. And the scrub now rests by the bytes that it reads, 4 MB a second for each store.

**The test.** `test_a_scrub_is_put_off_by_the_bytes_that_it_reads_and_not_by_its_waits`, and the case of `verify` in s6's first test.

**The cost.** A store of 20 GB is scrubbed every 80 minutes at most. An audit of precious blobs asks twice as many stores.
