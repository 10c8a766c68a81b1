# rd2: a cut copy that was opened cannot be finished (narrowed)

**Who found it.** An outside test of the fixes to copies.

**How it showed.** After `verify` of a cut copy, the home was copied over it again. Every command then said that a commit "does not follow" the one before.

**Cause.** The copy had gained commits of its own, and the second copying replaced only some of them.

**Fix.** `verify` [makes none](rd1-verify-filled-the-gap-that-it-refused.md) now. A reader still does, since without a hold it could lose its run in a home that was put back by hand. A second copying that skips such names can hide the cut, as in rd1.
By a reading of the code, `verify` too may still commit there, to end a lease that is overdue. That is suspected, and was not shown.

**Cost.** None.

**Test.** `test_a_cut_copy_that_a_reader_has_opened_can_be_finished`, an expected failure.

**Since 0.6,** [sealed backups and one check for a cut](../sealing-backups.md) settle this.
