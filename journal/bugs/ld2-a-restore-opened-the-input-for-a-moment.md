# ld2: a restore opened the input to readers for a moment

**Who found it.** An outside test of the fixes to shared homes.

**How it showed.** A user who could only read a shared home copied closed blobs while it was being restored.

**Cause.** The fix of [lc2](lc2-a-restore-locked-the-owner-out.md) gave every blob the mode of its folder, and closed the input afterwards.

**Fix.** The new generation is closed to those who may not write, until its blobs have their last modes.

**Cost.** None.

**Test.** `test_readers_cannot_enter_a_restored_folder_until_its_input_is_closed`.
