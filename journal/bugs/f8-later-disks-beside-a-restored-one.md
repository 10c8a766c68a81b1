# f8: two later disks did not bring a catalog back beside a restored one (open in part)

**Who found it.** A tester who tried to break the fix of [f4](f4-a-foreign-disk-counted-as-a-voter.md).

**How it showed.** The catalog was restored from a backup, and ran. Two members then got their later folders back, and the third kept the restored catalog's.
`cluster resume` failed after two minutes, and nothing said why. Nothing was seen to be lost. With the third folder moved aside too, the later catalog comes back.

**The cause.** f4 tells catalogs apart by etcd's ID, which a backup shares. So the third disk counts as a sound voter, and only one of the two later disks is started, to vote with it.
If those two still know each other's identities, etcds with different histories meet in one group. We have seen them form a quorum so.

**The fix.** Each disk now [notes](f2-a-restored-catalog-took-the-later-disks.md) the catalog's revision and its last restart. If two disks have both passed the later of their restarts, and name different ones, their histories have parted.
A disk that only lags, such as an older backup, never looks like that. A member whose history most disks do not share runs no etcd, and says why. The others wait until it has stopped, and then count its disk as empty.
It joins them afterwards, and its disk is set aside with a warning.

**Not taken.** Counting a disk of another era as empty. Two *older* backups beside the one current disk differ in era in just the same way, and there the sound disk must win.

**The tests.** `test_two_disks_that_are_known_to_be_later_outvote_a_restored_one_which_is_kept` and `test_a_disk_that_only_lags_contradicts_no_other`.

**The cost.** One more field in a report, which 0.3 ignores. One disk of each history no longer make a quorum, even with `cluster resume`.

**Still open.** A disk of 0.3 has no note, and any other's is up to five seconds old. A later disk whose note does not reach the restore looks like an older backup, and behaves as before.
Since [f13](f13-a-member-that-was-passed-over-led-again.md) a disk notes its list of restarts, so later restarts of either catalog hide nothing.
Since [f17](f17-only-the-restored-disk-knew.md) the logs are compared too, and `test_two_later_disks_bring_a_catalog_back_though_the_third_holds_a_restored_one`, whose disks are one commit later, passes.
That leaves a disk of 0.3 whose log begins after the restored one's ends, and a disk whose only later commit had not reached its database, which takes a tenth of a second.
`test_a_disk_is_known_to_be_later_by_a_commit_that_only_its_log_has_yet` is expected to fail.
