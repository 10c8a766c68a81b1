# f8: two later disks do not bring a catalog back beside a restored one (open)

**Who found it.** A tester who tried to break the fix of [f4](bug-f4-a-foreign-disk-counted-as-a-voter.md).

**How it showed.** The catalog was restored from a backup, and ran. Two members then got their later folders back, and the third kept the restored catalog's.
`cluster resume` failed after two minutes, and nothing said why. Nothing was seen to be lost. With the third folder moved aside too, the later catalog comes back.

**The cause.** f4 tells catalogs apart by etcd's ID, which a backup shares. So the third disk counts as a sound voter, and only one of the two later disks is started, to vote with it.
If those two still know each other's identities, etcds with different histories meet in one group. Only a stall was seen from that.

**Why it is open.** No fix was written. The obvious one is to count a disk of another [era](bug-f2-a-restored-catalog-took-the-later-disks.md) as empty, as f4 does with another catalog's.
But two *older* backups beside the one current disk differ in era in just the same way, and there the sound disk must win: that fix would trade a stall for lost commits.
A safe one must know where each era branched off, and whether a disk has commits beyond that. The runbook now says to move the other folder aside.

**The test.** `test_two_later_disks_bring_a_catalog_back_though_the_third_holds_a_restored_one` is expected to fail.
