# An interrupted write-off could not be repeated (op4)

**Found by** an outside test of the operator's tools.

**How it showed.** Two dead stores were taken out of `cluster.toml`, and their write-off got Ctrl-C. The repeat said that they are no stores of this cluster, and the night went on waiting.

**The cause.** The command knew such stores only by their listed disks, which its first step drops.

**The fix.** It knows every store that has a key in the list, and that key stays.

The first case still failed after that, since its other stores had restarted, and their earlier starts were still listed. Any power cut that kills two disks is like that.
So in a write-off's verdict, a disk now answers for its own earlier starts. `cluster status` names the stores that have only restarted if none has lost a disk.

**The cost.** Once two stores have been written off, a third that has started from a snapshot is not waited for. That was [we1](bug-we1-a-write-off-trusted-a-restarted-store.md), whose fix took this part back.

**The tests** are `test_after_a_power_cut_the_stores_that_only_restarted_are_written_off_too` and `test_an_interrupted_write_off_of_stores_that_were_taken_out_can_be_repeated`.
