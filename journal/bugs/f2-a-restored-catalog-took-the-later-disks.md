# f2: a restored catalog deleted all three later disks

**Who found it.** A tester who tried to break the fix of [o1](o1-a-blank-catalog-took-the-right-disks.md).

**How it showed.** The catalog was restored from a backup. The later folders then turned up, and were put back one machine at a time. Each member joined the restored catalog, and deleted its own copy at that start or the next.

**The cause.** o1 compares etcd's ID for the catalog, which a backup shares. And only the disks that were in place at the restore were marked as passed over.

**The fix.** Whenever the catalog goes on in doubt, it begins a new *era*, with a random name. Each member notes the era on its disk. A disk of another era
is treated like one that was passed over: it is set aside for good, and `cluster status` says so.

**The test.** `test_a_restored_catalog_keeps_a_later_disk_that_is_put_back`.

**The cost.** One key, which each member reads every five seconds, and one small file. 0.3 ignores both. After such a restart a disk that has nothing more may be set aside too, such as an older backup.
We tried to spare those that were in place at the restart, by their counts of heartbeats, but a restored disk takes on the count of the later one.

**The rest of it.** A restore of whole volumes, and of all their witnesses, looks like a power cut and begins no era, so a later disk was still deleted.
Now each member that resumes without a quorum adds a key with a random name under `restarts/`, and every five seconds each disk notes the catalog's revision and its newest such key (`membership/restarts.py`).
Before a disk gives up its seal, its note is compared with what the catalog says of that revision. If they differ, the disk is from another history, and is set aside.
If they agree but the catalog has restarted since, the disk is most likely one that came late after a power cut. Its last seconds are in no note, though, so it is kept as `spare`, with no warning.

There is only one spare, or a network that flaps would fill the disk. So a disk that is just seconds later than the snapshots, or that has no note because it is of 0.3, is kept only until that member misses another restart.
Comparing logs would not do better: a commit that the restored catalog lacks looks just like an entry that a leader never got committed.

The tests are `test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk` and `test_a_member_that_is_late_after_power_cuts_sets_nothing_aside_and_keeps_one_spare_copy`.
It costs room for a third copy on each member, a key of 25 bytes for each member at each such restart, and one more read and small write every five seconds. 0.3 ignores them all.
