# g8: a folder home could not be used from two machines

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A reader on a second machine lost its run, and a command there failed the night that was under way.

**Cause.** Leases were compared with each machine's own time since boot. SQLite's write-ahead log also needs memory that all its clients share, so commits could be lost.

**Fix.** A folder now has the bucket's catalog: a log in `catalog/`, whose commits are synced and then linked into place. A lease ends by a commit, once a client has watched it run out,
or once the files' own clock shows that it has. That clock may be stepped, and on Lustre or CephFS it is each writer's own. So commits also hold their writer's uptime, and this machine must have been restarted, or have seen the lease's length pass since its own first commit after the renewal.
Drafts of blobs are aged by the files' clock too.
The parent of a new home is synced too.

The first process that may write moves an old catalog: it freezes `catalog.sqlite`, so that no commit of an earlier version is lost, writes it as the first checkpoint, and leaves a note in its place.
While an earlier version drives a run on this machine, or if the process may not write, the old file is only read.

**Test.** `tests/storage/test_folder_catalog.py`, above all `test_a_machine_with_other_clocks_ends_no_lease`; and `tests/storage/test_catalogs_of_0_3.py` for the move. No real NFS was tested.

**Cost.** A new format, with no way back: an earlier version fails on the note with `file is not a database`, and its open readers lose their holds. A commit syncs twice and not once. A dead holder's lease may last 10 s longer, and one from another machine up to its length again.

**What the log broke at first.** Each has a test in the same two files.

| What showed | The mend |
|---|---|
| A reader that was paused between reading the names and their `stat` believed a commit that another paused writer had made again after compaction | The names are read again after the last `stat`, and a new checkpoint makes the listing start over |
| If the first mover died before it synced the checkpoint, the second replaced the old file without syncing it. A power cut could have taken both | A first listing is synced, however short |
| Two movers could give their checkpoints different numbers, if a lease ran out between them | The number no longer depends on the time |
| `catalog/` took the home's mode. So a private catalog became readable, and in a folder like `/tmp` anyone could forge commits | It follows the umask, or the old file's mode and owner |
| On a full disk an old home could be neither listed nor cancelled, and on a file system without links it could not be read | The old ballast is given up, and a catalog that cannot be moved is read where it is |
| One renewal on a full disk freed all the ballast. Once that was filled too, no command could write | A write frees only half, and the next command to start frees the rest |
| If `catalog.sqlite` was put back from a backup, 0.3 went on with it, and the next upgrade served the stale log without a word | A home with two catalogs is refused until one is moved away |
| Leases outlived a reboot by their whole length | One ends at once if it was last renewed under this host name, before this boot. A namesake that goes on renewing keeps its own |

The move could also [strand a run](g8b-the-move-strands-a-run.md). A mover was killed, and then paused, after each of its 100 calls to the system, beside a writer of 0.3 and a second mover. No confirmed commit was lost.
One that is paused as it freezes the old file [is killed](g7-a-paused-writer-locks-the-folder.md), and tries again.
