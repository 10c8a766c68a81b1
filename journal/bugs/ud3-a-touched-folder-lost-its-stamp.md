# A touched folder lost its stamp (ud3)

**Found by** an outside test of [the stamp](kn22-an-export-landed-on-a-workers-disk.md).

**How it showed.** The client died, and a probe made and removed a file in the shared folder. The fleet never wrote the export.

**The cause.** The stamp was only a time of modification. To allow for killed writers, any partial file passed for it too, even an old one in a worker's own folder.

**The fix.** The client also gives the folder a random extended attribute. Where the file system has none, as on NFS 3, the inode serves, unless it is a root's or the folder is older than the stamp. Partial files prove nothing any more. It was not tried on a real NFS.

**The tests** are `test_the_fleet_writes_to_a_folder_that_something_has_touched` and `test_a_leftover_does_not_make_a_workers_own_folder_the_clients`.
