# f2: a restored catalog deleted all three later disks

**Who found it.** A tester who tried to break the fix of [o1](bug-o1-a-blank-catalog-took-the-right-disks.md).

**How it showed.** The catalog was restored from a backup. The later folders then turned up, and were put back one machine at a time. Each member joined the restored catalog, and deleted its own copy at that start or the next.

**The cause.** o1 compares etcd's ID for the catalog, which a backup shares. And only the disks that were in place at the restore were marked as passed over.

**The fix.** Whenever the catalog goes on in doubt, it begins a new *era*, with a random name. Each member notes the era on its disk. A disk of another era
is treated like one that was passed over: it is set aside for good, and `cluster status` says so.

**The test.** `test_a_restored_catalog_keeps_a_later_disk_that_is_put_back`.

**The cost.** One key, which each member reads every five seconds, and one small file. 0.3 ignores both. After such a restart a disk that has nothing more may be set aside too, such as an older backup.
We tried to spare those that were in place at the restart, by their counts of heartbeats, but a restored disk takes on the count of the later one.

**Still open.** A restore of whole volumes, and of all their witnesses, looks like a power cut and begins no era. `test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk` is expected to fail.
One idea has not been tried: note the revision at which each restart without a quorum went on, and have each disk note the last revision that it saw. A disk that saw more is a later one.
