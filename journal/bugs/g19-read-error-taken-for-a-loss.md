# g19: a moment of I/O errors on a folder home changed the night's vectors

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A soft NFS mount gave EIO for a moment. The night was published with another digest, or started from nothing.

**The cause.** As s5, and a home with no storage nodes never waited at all.

**The fix.** An audit has two more answers: a disk cannot read this file though it can read its stamp, or cannot tell at all. A blob of the previous run is given up only if `Blobs.surely_lost`: every disk that could hold it has said that it is missing, or has hashed it and found it wrong. A file that gives a disk's error counts after 15 minutes. A store that is silent, hung or overloaded is waited for, and so is a folder that is not mounted. A loss that is sure still needs no wait in a folder or a bucket. An outage no longer fails a run for want of its snapshot either, until 15 minutes have passed.

**The test.** `test_a_previous_run_that_cannot_be_read_is_not_taken_for_lost`.

**The cost.** A bad sector in last night's run holds the night up for 15 minutes.
