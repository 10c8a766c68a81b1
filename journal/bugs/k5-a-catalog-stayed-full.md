# k5: a catalog stayed full, though a tenth of it was in use

**Who found it.** A tester of the core.

**How it showed.** With `catalog_quota_mib = 1`, a night hung, and every member said that its data filled the quota. At other times one member never made room, and commits crawled.

**The cause.** A member defragmented only if etcd's `dbSizeInUse` had fallen after a compaction. That figure seems to lag until the next write, which the alarm stops. And it did so only if it saw the alarm, which any member clears.

**The fix.** A full member defragments once for each revision, and goes by the file's size. So does one with no alarm whose file is nearly full, and under half used.

**The test.** `test_every_member_makes_room_however_few_revisions_filled_it`.

**The cost.** A catalog that is truly full defragments in vain, once for each deletion. One more local request every five seconds.
