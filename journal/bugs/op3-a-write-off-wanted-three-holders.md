# After `copies` was raised, a write-off freed no night (op3)

**Found by** an outside test of the operator's tools.

**How it showed.** Two disks were lost, `copies` was set to 3, and both were written off. The command said that nothing waits, and the night went on waiting.

**The cause.** As many holders had to be accounted for as there are copies now. Those blobs only ever had two.

**The fix.** A blob that no listed disk has is [given up](kn13-a-restart-undid-a-write-off.md) once two stores have been written off for it.

**The cost.** The count guards against a disk that went back with no restart of its store. With three copies, such a third disk is no longer waited for once an operator has written off two.

**The test** is `test_a_write_off_frees_the_night_after_copies_was_raised`.
