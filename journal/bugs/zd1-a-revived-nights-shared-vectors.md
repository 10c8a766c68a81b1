# zd1: a revived night's shared vectors were not repaired

**Who found it.** An outside test of the fixes to stores and holds.

**How it showed.** As yb5, but refreshes shared the night's vectors, and retention had removed the night itself. Replacing the stores lost the last refresh.

**Cause.** The fix of yb5 went by the night's completion, which had gone with it.

**Fix.** A queued run's work is cared for whenever it is kept for an unknown run, or is about to be.

**Cost.** While such a run is under way, `verify` may name a blob that is still being written.

**Test.** `test_a_revived_night_is_cared_for_after_its_completion_has_gone`.
