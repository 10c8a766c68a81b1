# A holder that had long been replaced was still waited for (ta3)

**Found by** an outside test of the stores.

**How it showed.** Two stores were lost and written off. The night still waited for one blob, and `cluster status` named no store.

**The cause.** A store whose surplus copy is trimmed notes the other holders for good. One of those was later replaced, and its new disk did not remember the blob, so it looked like one that had gone back.

**The fix.** As for [op3](op3-a-write-off-wanted-three-holders.md): with two stores written off and no listed disk missing, the blob is [given up](kn13-a-restart-undid-a-write-off.md).

**The cost.** That of op3.

**The test** is `test_a_write_off_frees_the_night_though_an_earlier_holder_was_replaced`.
