# f4: two copies could not bring a catalog back beside a new one's disk

**Who found it.** A tester who tried to break the fix of [o1](o1-a-blank-catalog-took-the-right-disks.md).

**How it showed.** Two members got the right catalog's folders back, and the third kept a blank catalog's. `cluster resume` failed after two minutes, and nothing said why.

**The cause.** The blank catalog's disk was counted as a sound voter, so only one of the two right disks was started.

**The fix.** A member counts a disk of another catalog as empty. If most members hold one other catalog, it runs no etcd, keeps its disk, and says what to do.

**The test.** `test_two_copies_bring_a_catalog_back_though_the_third_disk_holds_a_new_one`.

**The cost.** None beyond [f3](f3-another-clusters-counts-condemned-disks.md)'s field in the report.
