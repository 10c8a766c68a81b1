# s5b: a volume that went away under its store was taken for lost

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** The folders of both holders of a blob were taken away while their stores ran. Both said "missing", so the blob was [surely lost](s5-busy-stores-taken-for-lost.md). A night then does without that part of the previous run at once, and has another digest.

**The cause.** A bare mount point looks like an empty disk, and the next write even stamps it.

**The fix.** A store keeps open the folder that it started with. A precious copy that is missing at its path is "away" if that folder still has it, or cannot say. The repair treats that as missing, so a disk can still be swapped under a store. But it proves no loss. Files that were deleted are missing from both, as before.

**The test.** `test_a_volume_that_goes_away_under_its_store_has_lost_nothing`, `test_a_disk_that_is_swapped_under_its_store_is_filled_again`.

**The cost.** A running store's volume is busy, so a plain `umount` is refused. If both holders' disks are swapped for good, a run waits until their stores restart. The new answer's first byte is that of "missing".

## A store that starts before its volume is mounted

**How it showed.** Its folder has the same bytes as that of a machine that was replaced, so two such stores made a blob surely lost.
A store also took new copies onto a bare mount point, where the volume hid them when it came. With two such stores a confirmed blob was gone.

**What failed.** A grace of 15 minutes for a store that starts empty. A volume that came later was given up as before, and every night after a real loss was held up.

**The fix.** Evidence from outside the volume (`storage/volume.py`). A volume is *awaited* while `/etc/fstab` names a mount above the folder that is not there, or while the mount that the folder was last on is not.
That mount is noted in the home, with the machine's ID, at each start. A container always has its mount, but if the host's volume is missing, the mount's source is the old one with the host's mount point in front.
While a volume is awaited, the node's store and worker do not start, and those that run store only scratch. A silent store proves no loss.
A new disk is mounted at the same place, and a new machine has no note or another ID, so both still join with no operator.

**When blobs come back** after a night has done without them, that night stays as it is: its spec lists them, so its tasks do not read them. They still belong to the earlier run, so the leader repairs them and [`verify` reads them](s1b-verify-passed-over-lost-blobs.md).

**The test.** `tests/storage/test_volumes.py`. `test_stores_that_start_before_their_volumes_are_mounted_have_lost_nothing` has a real cluster and real mounts, and needs root.

**The cost.** Each precious copy costs a reading of the mounts, fstab and the note. A machine whose dead disk is neither replaced nor taken out of fstab gives no store and no worker.
To move a store from a volume to the root disk under the same path, the operator must delete the note, as `cluster status` says.

**The fix kept healthy stores out.** Cloud images carry lines such as `/dev/sdb /mnt auto nofail` for disks that many machines never have. A store that had always lived under such a point, on the root disk,
did not start after the upgrade, and machines from one image would all have stopped alike. So fstab no longer counts against a folder that has a precious copy, since none is written while a volume is awaited. The note still does.
An empty store under such a line still waits, and says why. A fstab, machine ID or note that could not be read also failed every start and every put, and is now no evidence.
`test_a_store_that_has_always_done_without_a_volume_of_fstabs_goes_on` and `test_evidence_that_cannot_be_read_keeps_no_store_out` show both.

**What seemed to have no fix.** A store that has no line in fstab and gets a new home at each start. All that it can read is then the same as on a machine that was replaced, which must join and say that it has nothing.
[The catalog now lists the disks](../the-list-of-disks.md), which mends that, and has replaced both the open folder and the note in the home.
