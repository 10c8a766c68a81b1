# The catalog lists the disks

Only the record of each store's mount is left of this design: see [losses by name](losses-by-name.md).

**The problem.** Two stores that started before their volumes were mounted said "missing", like two new machines. Their blobs were then surely lost,
and a night did without part of the last one. [The earlier fixes](bugs/s5b-vanished-volume.md) gathered evidence on the store's own machine, and failed where it had none.

**The wrong guess** was that the two cases must be told apart. They cannot be, and need not be. A replaced store must join and be filled, and so may one whose volume is late.
What must not happen is that the empty folder answers *for the old disk*.

## The options

| | A late volume | A replaced disk | Two replaced together |
|---|---|---|---|
| A grace of 15 minutes (tried earlier) | Lost after 15 minutes | Repaired | Waits 15 minutes |
| A note in the home (0.4) | Lost if the home is new | Repaired | Goes on |
| An empty store waits for an operator | Safe | Waits, which breaks a promise | Waits |
| **A list of disks** | Safe | Repaired | Waits for an operator |

The last two were not timed, since they differ only in what they allow.

## The design

- A disk has a random ID, which the catalog lists before the disk takes a precious blob. The label is written, listed, and then marked as listed. So a disk that takes no writes lists nothing, and a restart needs no catalog.
- A blob is surely lost only if every listed disk says so. Each answer names its disk, since asking for the ID apart from the answer would miss a volume that came or went between them.
- The leader drops a missing disk once every blob has two copies, and lists any that it meets and the catalog lacks, as after a restore.
  It drops none of a store that shows no ID: that may be a new disk between its listing and its mark.
- The catalog also keeps the store's last mount, so a store on a bare mount point takes nothing that the volume would hide. If it does, as on a machine with a new ID, the hidden disk is itself listed, and its blobs are waited for.
- A label holds only on the mount where it was written. Whoever copies a folder to a new volume leaves the same ID beneath the mount point, and that stale copy must not answer for the volume.

The same rule covers a store that was taken out of `cluster.toml` too early, which used to make its blobs lost.

**What went.** The folder that each store held open, with its answer "away", and the note in the home. That note is read once more, at the first start after the upgrade.

**The cost.** Two reads and one commit for each new disk. The leader reads the list and asks each store for its ID every 5 s. A put reads the label and the mounts twice.
Two disks that really die together now need `cluster write-off`, and so does one that dies while the other copy of a blob is corrupt.

**The tests.** The old expected failure asked once, and not as `overdue`, so a timer would have passed it. Its neighbour even demanded that a restart prove the loss.
`test_stores_that_start_with_no_trace_of_their_volumes_have_lost_nothing` now asks as overdue, after writes, a second restart, the leader's pass and the write-off of just one disk.
`test_a_night_waits_for_two_disks_that_went_together` has a real cluster.

## A second look

On a real cluster, nothing counted as lost with all three volumes late, a new leader, one write-off, two disks swapped, one old disk or one replaced.
The test of late volumes would still have passed with a timer that a write-off ends, so a year now passes in it.

**Found: two stores that start from snapshots of their own disks.** A snapshot has its disk's ID, so it answers for it. Six of a run's eight blobs counted as lost while the real disks lay aside, and were whole once those returned.
A night in between would do without them. `test_stores_that_start_from_snapshots_of_their_disks_have_lost_nothing` shows it.
A disk that took a new ID soon after each precious write would turn its snapshots into other disks. That was not built: the change of ID races with the leader's pass, which could drop the new ID before the label has it.

**Mended by counting each start as another disk.** The ID gets a random suffix, in memory, when the store starts. The last ID is then missing, and stays listed until every blob has two copies, as for a replaced disk.
A snapshot can answer only under a new ID, so it never speaks for the disk that was there. That needs no write and no change of protocol, and has no window, where a serial number that the leader records would have one of 5 s.
A ledger of the blobs that each disk once had would have cost a second sync for each put.

It costs the leader two commits for each store that restarts. Blobs that lose both copies during a restart now wait for `cluster write-off`, and one test's verdict changed for that.
Two stores that are resumed from snapshots with their memory at once still answer for their disks, as two such catalog members do.

A second reader followed each use of the list. No single fault makes a run wait, since a blob then still has a copy. The cost is wider than a restart of the blob's own stores, though:
while any blob has no copy, no old ID is dropped, so a restart of any store takes another `cluster write-off`. A disk that is rolled back under a running store keeps its ID.

An abandoned upload is likewise deleted only after the leader's pass, since a snapshot could lack its confirmation. A test with no leader had demanded that at once, and now takes that pass.
That only delays it: the pass counts the blobs that the catalog knows, and a restored one does not know a later upload. So a restore and two snapshots can still delete one.

## A disk that goes back with no restart

Two disks that were rolled back under their running stores, or two machines that were resumed from snapshots, kept their IDs and proved later blobs lost.

| Option | Verdict |
|---|---|
| A serial number on the disk and in memory | A snapshot with memory has both |
| The leader records each disk's serial | A window of 5 s, and commits that grow with the fleet |
| "Missing" never counts without an operator | A file that was really deleted twice would stall every night |
| **A disk notes each precious blob that it takes, and as many disks as there are copies must remember it** | Taken. The note goes back with the blob, so there is no window |

The earlier guess that such a ledger costs a second sync was wrong. A lost line only makes a run wait, so it is one unsynced append, and a store notes all that it has at each start.
A repair tells its sources of the new holder, and a trim tells the trimmed disk of the others. Otherwise two disks that really lost a copy would speak for a third that has forgotten its own.
`cluster write-off` now leaves a note for each blob that has no copy at that moment, so it says nothing of later blobs.
