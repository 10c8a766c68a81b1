# g28: a partition was saved into an empty mount point

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A worker lost its mount of the home, wrote a partition to its own disk, and the partition got its receipt.

**The cause.** Any writer stamped a folder that had no stamp.

**The fix.** A folder is taken for the home only if it has its stamp or, until a stamp has been seen, the home's catalog. That is checked before and after each put, and before any blob counts as missing. A process that had the home waits for it to return. One that never had it reports a mistake, so the run goes on with the other workers, or fails with that reason if all agree.

**The test.** `test_nothing_is_saved_or_lost_in_an_empty_mount_point`, `test_a_put_is_not_confirmed_if_the_home_went_while_it_was_written`. Beside them, `test_the_folders_above_a_new_home_are_synced`: the parents of a new home were never synced, and now are when it is stamped.

**The cost.** Up to three `stat` calls for each put in a folder.

**Found later.** The bug itself had left a stamp under the mount point, where the mount hid it. At the next loss of that mount, the folder passed for the home, and partitions were saved there again.
A put, and a blob that counts as missing, now need the catalog's folder as well as the stamp. That is two more `stat` calls for each put (`test_a_mount_point_that_an_earlier_mishap_stamped_is_not_the_home`).
