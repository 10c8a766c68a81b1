# `promote` exported beneath a missing mount (tb10)

**Found by** an outside test of exports.

**How it showed.** A held run was promoted on a machine without the export's mount. The vectors went to its own disk, and it exited 0.

**The cause.** Only workers needed [the stamp](kn22-an-export-landed-on-a-workers-disk.md). Any client made the folder anew.

**The fix.** A client writes a recorded export only where it sees the stamp or the run's claim. Otherwise it exits 1, and the record stays open.
A deleted export must still be written again. So the stamp also identifies the folders around the place, on its volume: whoever sees one of those has the mount.

**The cost.** On another machine, a deleted folder may not be told from a missing mount. `run --export` with the run's ID settles it.

**The test** is `test_promote_without_the_mount_fails_and_leaves_the_export_open`.
