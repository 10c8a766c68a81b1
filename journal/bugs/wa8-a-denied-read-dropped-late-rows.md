# wa8: one 403 dropped late rows in silence

**Who found it.** An outside test of the fixes to input.

**How it showed.** 400 of 696 nodes.

**Cause.** The fix of uf1 took every file that it might not read for an archived one.

**Fix.** Only S3's answer for an archived object counts as that.

**Cost.** The client must be allowed to read the files outside the window, as in 0.4.

**Test.** `test_a_file_that_may_not_be_read_may_have_late_rows`.
