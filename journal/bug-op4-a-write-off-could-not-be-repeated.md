# An interrupted write-off could not be repeated (op4)

**Found by** an outside test of the operator's tools.

**How it showed.** Two dead stores were taken out of `cluster.toml`, and their write-off got Ctrl-C. The repeat said that they are no stores of this cluster, and the night went on waiting.

**The cause.** The command knew such stores only by their listed disks, which its first step drops.

**The fix.** It knows every store that has a key in the list, and that key stays.

**The cost.** None.

**The test** is `test_an_interrupted_write_off_of_stores_that_were_taken_out_can_be_repeated`.
