# s5b: a volume that went away under its store was taken for lost

**How it showed.** The folders of both holders of a blob were taken away while their stores ran. Both said "missing", so the blob was [surely lost](bug-s5-busy-stores-taken-for-lost.md). A night then does without that part of the previous run at once, and has another digest.

**The cause.** A bare mount point looks like an empty disk, and the next write even stamps it.

**The fix.** A store keeps open the folder that it started with. A precious copy that is missing at its path is "away" if that folder still has it, or cannot say. The repair treats that as missing, so a disk can still be swapped under a store. But it proves no loss. Files that were deleted are missing from both, as before.

**The test.** `test_a_volume_that_goes_away_under_its_store_has_lost_nothing`, `test_a_disk_that_is_swapped_under_its_store_is_filled_again`.

**The cost.** A running store's volume is busy, so a plain `umount` is refused. If both holders' disks are swapped for good, a run waits until their stores restart. The new answer's first byte is that of "missing".

**What has no fix.** A store that *starts* on a bare mount point has the same bytes as a machine that was replaced, for which the runbook asks nothing more. Only its service can tell, as the runbook's does through `StateDirectory`. A wait of 15 minutes for any new disk was weighed: it would only help if the volume came in time, and would hold up every night after a real loss.
`test_stores_that_start_before_their_volumes_are_mounted_have_lost_nothing` shows it, and is expected to fail.

**That wait was then tried, and not kept.** A store that started with no blobs answered "new" for a missing precious copy, which proved a loss only once it was overdue. The test above passed, but the bug stayed: with a volume over 15 minutes late, the blob was surely lost as before.
It also broke `test_a_blob_is_surely_lost_only_if_every_store_says_so`, because every store of a young cluster started empty. Without the limit, stores that really were replaced would wait for an operator.
No rule that looks only at the folder and the catalog can do both, since those are the same in the two cases until the volume comes.

**Left to try.** Evidence from outside the volume. A store could answer "away" while `/etc/fstab` names a mount above its folder that `/proc/self/mountinfo` lacks, or while a note on the root disk says that its folder used to be on another device.
A replaced machine has no note, and a replaced disk is mounted. Neither helps in a container, and both would wait for a disk that was removed for good. They need a test with real mounts.
