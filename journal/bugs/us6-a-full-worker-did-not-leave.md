# us6: a worker whose disk was full did not leave

**Who found it.** An outside test on Dask.

**How it showed.** It was still handing over its scratch after 120 s.

**Cause.** Its release was a write to that disk.

**Fix.** The release only lengthens the mark by a hole, which takes no room.

**Cost.** None.

**Test.** `test_a_worker_whose_disk_is_full_leaves_once_it_is_released`.
