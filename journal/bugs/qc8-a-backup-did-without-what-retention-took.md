# qc8: `backup --allow-missing` did without what retention had taken

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** A night ended during the copy of a sound home with `keep_runs = 1`. The backup exited 0 with a warning, and could not be read.

**Cause.** The flag skipped the one check that tells damage from retention.

**Fix.** With the flag, a copy begins again if the catalog has since given up any blob that it lacks. It does without only those that the home still names.

**Cost.** One more read of the catalog, if a blob is missing.

**Test.** `test_a_backup_that_retention_overtakes_begins_again`.
