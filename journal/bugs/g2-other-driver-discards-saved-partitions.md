# A driver of another version threw away every saved partition

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A driver on Dask was killed, and came back in a newer build that no worker had. It deleted the receipts of all the saved partitions at once.

**Cause.** Outside a cluster of our own, a driver was always allowed to start the run again under its own version.

**Fix.** The rule of [d11](d11-new-version-discards-saved-partitions.md) holds for every driver. A command cannot change its own version by waiting, so it fails the run at once, which stays resumable, and names the version to use.

**Test.** `test_a_driver_of_another_version_keeps_the_saved_partitions_and_names_the_version_to_use`.

**Cost.** Such a run can be finished only with the old version. Otherwise it must be cancelled, and run under a new ID.
