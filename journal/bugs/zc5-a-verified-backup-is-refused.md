# zc5: a backup by 0.4 is refused once it has been verified

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** `restore` asked for `--is-whole`, which a backup should not need.

**Cause.** `verify` holds the run, which commits. The log is then no longer as `backup` left it, and 0.4 notes no end.

**Why it is open.** No fix was built. One was weighed: to pass over commits that only concern leases. But a night begins with such commits, so more cut copies of a home that 0.4 restored would pass (uc7). Undoing the check would let all cut copies of older homes pass. Both lose data, and this refusal loses none and names its remedy.

**Test.** `test_a_backup_by_0_4_is_restored_though_it_was_verified`, which is expected to fail.

**Since 0.6,** [sealed backups and one check for a cut](../sealing-backups.md) settle this.
