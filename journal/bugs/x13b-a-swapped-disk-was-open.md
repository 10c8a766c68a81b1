# x13b: a disk that was swapped under a running store could be read by anyone

**Found by** a tester of security.

**How it showed.** A store's data folder was replaced by an empty one of mode 0755, and the blobs that came next could be read by every local user.

**Cause.** [The folder was closed](x13-readable-blobs.md) only when a role started.

**Fix.** A node's `store/` is closed whenever it is stamped, which comes before any blob.

**Test.** `test_a_disk_that_is_swapped_under_a_store_is_closed_to_others`.

**Cost.** None.
