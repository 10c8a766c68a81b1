# s5b: a volume that went away under its store was taken for lost

**How it showed.** The folders of both holders of a blob were taken away while their stores ran. Both said "missing", so the blob was [surely lost](bug-s5-busy-stores-taken-for-lost.md). A night then does without that part of the previous run at once, and has another digest.

**The cause.** A bare mount point looks like an empty disk, and the next write even stamps it.

**The fix.** A store keeps open the folder that it started with. A precious copy that is missing at its path is "away" if that folder still has it, or cannot say. The repair treats that as missing, so a disk can still be swapped under a store. But it proves no loss. Files that were deleted are missing from both, as before.

**The test.** `test_a_volume_that_goes_away_under_its_store_has_lost_nothing`, `test_a_disk_that_is_swapped_under_its_store_is_filled_again`.

**The cost.** A running store's volume is busy, so a plain `umount` is refused. If both holders' disks are swapped for good, a run waits until their stores restart. The new answer's first byte is that of "missing".

**What has no fix.** A store that *starts* on a bare mount point has the same bytes as a machine that was replaced, for which the runbook asks nothing more. Only its service can tell, as the runbook's does through `StateDirectory`. A wait of 15 minutes for any new disk was weighed: it would only help if the volume came in time, and would hold up every night after a real loss.
`test_stores_that_start_before_their_volumes_are_mounted_have_lost_nothing` shows it, and is expected to fail.
