# After one 409, `groups` exited 0 without its mark (tb8)

**Found by** an outside test of exports, tables and groups.

**How it showed.** A proxy answered the write of `_SUCCESS` with 409, and the place was never marked.

**The cause.** That of [de9](de9-a-409-was-taken-for-success.md), in the code for places.

**The fix.** Places read back after a 409, as every conditional write now does.

**The test** is in `test_conflicts.py`.
