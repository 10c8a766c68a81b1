# jo17: retention took the steps from under a backup

**Who found it.** An outside test of the operator's tools.

**How it showed.** A night ended while `backup` was copying the steps of the one before. The copy was sealed, and its current run could not be read.

**Cause.** The inventory counted steps among the caches. So their loss did not count as being overtaken.

**Fix.** Steps are precious, so the backup begins again. See [what is kept](../what-is-kept.md).

**Cost.** None.

**Test.** `test_a_backup_begins_again_if_retention_takes_the_steps`.
