# qc1: another user's blobs were never deleted (partly open)

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** A group shared a folder. One night and one upload came from a colleague with the umask 022. Retention, `graphs --remove` and `adopt --delete-unknown` all succeeded, and all 19 blobs stayed.

**Cause.** Each space's folder was made by the umask, and a sweep passes over every error.

**Fix.** A new space gets the mode and the group of `blobs/`, and its owner too if root makes it. A `blobs/` with the sticky bit is left as it was.

**Still open.** A space that an earlier version made keeps its mode, and a sweep that is denied there still says nothing. To raise from the sweep would end retention's whole pass at that space, on every night, so that the disk fills. It needs a way to go on and report what is left, which was not built.

**Cost.** Five system calls for each new space.

**Tests.** `test_whoever_may_delete_a_homes_other_blobs_may_delete_ours_whatever_the_umask`. `test_a_graph_whose_folder_is_another_users_is_not_said_to_be_removed` is expected to fail.
