# uc4: a backup needed the right to delete

**Who found it.** An outside test of upgrades and backups.

**How it showed.** `backup` of a home with settings, to a bucket whose keys may not delete, exited 2 although the copy was whole.

**Cause.** After the switch it deletes the generation's copy of the settings, and a denial of that ended the command.

**Fix.** That copy is left if it may not be deleted. The settings at the top take precedence.

**Cost.** If the file at the top is later removed from such a bucket, the backup's settings apply again.

**Test.** `test_a_backup_needs_no_right_to_delete`.
