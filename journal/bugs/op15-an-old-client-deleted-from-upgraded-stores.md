# op15: a client of 0.4 deleted the current run from an upgraded cluster

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** `adopt --delete-unknown` on a client that the upgrade had missed exited 0, and the current refresh raised `BlobLostError`.

**Cause.** The stores asked only for the catalog's identity, which 0.4 can read. It knows nothing of shared blobs. It could commit to etcd too.

**Fix.** [Older releases are now shut out](../keeping-older-releases-out.md) by the leader, once the upgrade no longer needs them. Their commits fail, and the stores refuse their deletions.

**Cost.** One read of one member before each client's first commit, and one by a store before each deletion of an older client. Older readers get no holds, so they are upgraded first.

**Test.** `tests/cluster/test_older_clients.py`, which runs the real releases.
