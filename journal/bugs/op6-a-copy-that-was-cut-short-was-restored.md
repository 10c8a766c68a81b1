# op6: `restore` took a plain copy that was cut short in its log

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** It exited 0, and the home then had no run.

**Cause.** The start of a log is itself a sound log.

**Fix.** The copy must have something whose name sorts after every commit: the barrier, a folder's `catalog/readers`, or an older bucket's probe. Looking for blobs that the log does not know was rejected: it misses a lost publication or rollback, and refuses a home that was adopted. A copy in another order leaves gaps, which were already refused, unless it lacks just both objects of each of its last commits.

**Cost.** One more reading of the log. A copy of only `catalog/` and `blobs/` of an older bucket needs `--allow-missing`.

**Test.** `test_a_plain_copy_that_was_cut_short_in_its_log_is_refused`.
