# An interrupted write-off could not be repeated (op4)

**Found by** an outside test of the operator's tools.

**How it showed.** Two dead stores were taken out of `cluster.toml`, and their write-off got Ctrl-C. The repeat said that they are no stores of this cluster, and the night went on waiting.

**The cause.** The command knew such stores only by their listed disks, which its first step drops.

**The fix.** It knows every store that has a key in the list, and that key stays.

The first case still failed after that, since its other stores had restarted, and their earlier starts were still listed. Any power cut that kills two disks is like that.
So in a write-off's verdict, a disk now answers for its own earlier starts. `cluster status` names the stores that have only restarted if none has lost a disk.

**The cost.** Once two stores have been written off, a third that has started from a snapshot is not waited for. That was [we1](we1-a-write-off-trusted-a-restarted-store.md), whose fix took this part back.

**The tests** are `test_after_a_power_cut_the_stores_that_only_restarted_are_written_off_too` and `test_an_interrupted_write_off_of_stores_that_were_taken_out_can_be_repeated`.

## What is open again

The first case fails again since we1. The repeat exits 0, and says that runs still wait for 6 blobs. The night goes on only once the two stores that restarted are written off too.
A write-off that has given a blob up still holds for good.

**Why both cannot hold with what is recorded.** In op4 the blob was on A and B, which died, and C restarted. In we1 it was on A and C, A and B died, and C started from a snapshot that is older than the blob.
Only holders note a blob. So the catalog and C's disk say the same of it in both, and the operator gives the same command. One verdict must serve for both, and waiting loses nothing.

Three ways to record more were weighed, and none was built:

| Option | Why not |
|---|---|
| A store that stops cleanly keeps its ID | A snapshot of the stopped disk keeps it too, and that is we1 again |
| It takes a new ID, which answers for the start that ended cleanly | A start that the leader had not yet listed may have taken blobs, so each restart would need the catalog before a write. A power cut would still wait |
| The catalog has the holders of each blob | Sound, and it would mend sw1 too. It is a new format, with a commit for every repair and trim |

**The test** is the expected failure `test_writing_off_the_lost_stores_frees_the_night_though_the_others_have_restarted`.
