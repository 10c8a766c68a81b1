# s5: stores that were out of descriptors made a night give up last night's vectors

**Who found it.** The outside review of 3bd8dba.

**How it showed.** For 20 s two stores could open no file. The run said that blobs of the previous run were lost, and was published with another digest.

**The cause.** Any `OSError` was "missing" in a read and "corrupt" in an audit, and the wait was skipped if every store answered a ping. Two hung disks had the same effect, since a ping touches none.

**The fix.** An audit has two more answers: a disk cannot read this file though it can read its stamp, or cannot tell at all. A blob of the previous run is given up only if `Blobs.surely_lost`: every disk that could hold it has said that it is missing, or has hashed it and found it wrong. A file that gives a disk's error counts after 15 minutes. A store that is silent, hung or overloaded is waited for, and so is a folder that is not mounted.

**The test.** `test_a_store_that_cannot_open_a_file_does_not_say_that_it_is_lost`, `test_a_blob_is_surely_lost_only_if_every_store_says_so`. The second has a store that does not finish its audit.

**The cost.** If two stores that hold such a blob are gone for good, the run no longer goes on after 15 minutes. It fails after an hour, and can be resumed once they are replaced or taken out. An audit's answer may have a second byte, which older clients ignore, and an overloaded store answers 503.
