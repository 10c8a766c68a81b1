# lf1: an export of a rolled-back run withdrew the current outputs

**Who found it.** An outside test of that day's fixes.

**How it showed.** After any erasure, `--latest` then exited 1.

**Cause.** The fix of ju1 counted it as one that had been live.

**Fix.** One that was asked for after its rollback does not count.

**Cost.** None.

**Test.** `test_an_export_of_a_run_that_is_rolled_back_withdraws_nothing`.
