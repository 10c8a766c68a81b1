# A backup that retention overtook exited 2

**Who found it.** A check of backups beside nights on Dask.

**How it showed.** The command said that the home lacked blobs, with an exit code that no job repeats.

**Cause.** A blob that retention had just removed was taken for damage.

**Fix.** If the catalog no longer needs what is missing, the backup begins again. After three tries it exits 1.

**Cost.** Up to three copies in place of one.

**Test.** `test_a_backup_that_retention_overtakes_begins_again`.
