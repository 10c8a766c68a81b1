# tc1: after one bad read, a backup lacked the current run's vectors

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** A manifest or a graph's list gave EIO for a moment. `backup` and `restore` exited 0, and the copy raised `BlobLostError`.

**Cause.** The cache was taken to be whatever a second listing had and the first lacked, and a listing passes over what it cannot read.

**Fix.** Only what a cache names is left out. The needed blobs are then listed again, from the copy.

**Cost.** Each list is read once from the copy.

**Test.** `test_a_list_that_cannot_be_read_for_a_moment_leaves_nothing_out`.
