# An export landed on a worker's own disk (kn22)

**Found by** an outside test of what the journal admitted.

**How it showed.** The client died, and a worker had an empty folder of its own under the export's path. The export went there, and `status` called it complete.

**The cause.** The first worker claimed whatever empty folder it saw. Only a live client looked for `_SUCCESS` afterwards.

**The fix.** A client that records an export gives its folder a new time of modification, and records that *stamp*. A worker claims only a folder that bears it, or that has a partial file of a writer who saw it. Otherwise the export is left to its client.

| Option | Why not |
|---|---|
| The client writes the claim | The claim has the run's digest, which is not known until the end |
| A hidden file or folder in the place | The place of a run that is never published must stay empty |
| The folder's inode | Every ext4 volume's root has the same, and so have folders of one image |
| An extended attribute | NFS 3 has none |

**The cost.** On a mount that keeps no time for a folder, as some mounts of buckets do, the client writes alone. Give the bucket's URL there. A folder that is touched between the submission and the export is left to the client too.

**The tests** are `test_workers_claim_no_folder_of_their_own_though_the_client_has_gone` and `test_a_claim_that_a_killed_worker_began_needs_no_client`.
