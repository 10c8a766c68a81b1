# f20: a torn record was taken for a restore

**Found by** a tester who tried to break the second fix of [f17](f17-only-the-restored-disk-knew.md).

**How it showed.** A member lost power while it wrote the first request of a term. After the power cut the members waited for each other, as if a restore had parted their histories, and `cluster resume` did not help.

**Cause.** The outline of a log took in the half-written record, which then differed from the others' committed one.

**Fix.** The outline ends before a record that has a blank sector and fails its checksum. That is where etcd cuts the log when it starts.

**Test.** `tests/cluster/test_torn_log.py`.

**Cost.** The checksum is computed only for the few records that have a blank sector.
