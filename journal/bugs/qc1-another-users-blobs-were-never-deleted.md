# qc1: another user's blobs were never deleted

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** A group shared a folder. One night and one upload came from a colleague with the umask 022. Retention, `graphs --remove` and `adopt --delete-unknown` all succeeded, and all 19 blobs stayed.

**Cause.** Each space's folder was made by the umask, and a sweep passes over every error.

**Fix.** A new space gets the mode and the group of `blobs/`, and its owner too if root makes it. A `blobs/` with the sticky bit is left as it was.

A space that an earlier version made keeps its mode, and only its owner or root can change that. To raise from the sweep would end retention's whole pass at that space, on every night, so that the disk fills. So a sweep goes on, and the folder's store remembers where it was denied. `graphs --remove`, `cancel` and `adopt --delete-unknown` then exit 2 and name the folder, and repeating them deletes it once they may. A night warns and exits 0, since its run is sound, and the next tries again.

**Cost.** Five system calls for each new space.

**Tests.** `test_whoever_may_delete_a_homes_other_blobs_may_delete_ours_whatever_the_umask`. `tests/runs/test_denied_deletions.py` has those of the report.
