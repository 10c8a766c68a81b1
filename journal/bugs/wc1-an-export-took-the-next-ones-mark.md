# An export took the next one's mark (wc1)

**Found by** an outside test of the fixes to exports and deadlines.

**How it showed.** An export was paused as it marked, and its place was emptied and given to another run. It woke, and exited 0.

**The cause.** It saw `_SUCCESS`, and did not ask whose that was.

**The fix.** It reads the claim again once it has seen the mark, which costs one request.

**The test** is `test_a_writer_does_not_take_the_next_exports_mark_for_its_own`.
