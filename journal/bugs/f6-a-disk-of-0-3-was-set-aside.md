# f6: a sound disk of 0.3 was set aside at its upgrade

**Who found it.** A tester who tried to break the fix of [f2](f2-a-restored-catalog-took-the-later-disks.md).

**How it showed.** `cluster resume` was given half way through an upgrade. Each member that was upgraded afterwards had its disk set aside, with a lasting warning that the catalog went on without it. Nothing was lost.

**The cause.** 0.3 notes no era on its disk, which was read as the first era. And a member that was passed over, and then rejoined under 0.3, kept that mark until its upgrade.

**The fix.** If a disk notes no era, the member looks for the present era's name in that disk's database. The name is random, so only a copy that followed this era contains it.
A copy that followed the present era is not set aside, mark or no mark. One that lacks the name, or cannot be read, is set aside as before.

**The test.** `test_a_disk_that_notes_no_era_is_set_aside_only_if_it_did_not_follow_this_one`.

**The cost.** One read of the database when such a disk rejoins. It relies on etcd storing values as they are. If that changes, the false warning returns, and nothing is deleted.
