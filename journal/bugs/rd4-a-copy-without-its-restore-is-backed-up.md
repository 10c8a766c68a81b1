# rd4: a copy that lacks its home's restore is verified and backed up

**Who found it.** An outside test of the fixes to copies.

**How it showed.** A plain copy, made in no order of names, had `last-commit` but nothing else of its home's last restore. `restore` refused it. `verify` and `backup` exited 0, and that backup lacked a rollback.

**Cause.** `restore` only doubts such a copy, since undoing a restore uses one. `backup` waives every doubt, and `verify` has none.

**Fix.** None was built. Each of the last three changes to this check refused some sound home (rb3, rb4, rd3), so the next needs an outside test too. Left to try: `backup` and `verify` refuse a note that says that the log was ended, if the log has no fence.

**Cost.** None.

**Test.** `test_a_copy_that_lacks_its_homes_restore_is_not_backed_up`, an expected failure.

**Since 0.6,** [sealed backups and one check for a cut](../sealing-backups.md) settle this.
