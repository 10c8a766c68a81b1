# s9: a large read from many silent stores took half an hour to fail

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One part of each of 1,024 blobs, with 60 silent stores, took 34 minutes.

**The cause.** Each late request's share was split anew, which ended in one request for every blob and store. Reads of blobs whose places had moved fanned out in the same way.

**The fix.** The items for a store gather until it has answered what it was asked before, and a store that has failed is asked nothing more in that read. The gathering also serves the blobs that have moved.

**The test.** `test_a_large_read_asks_each_silent_store_only_once`.

**The cost.** An item that missed waits for its next store's first answer.
