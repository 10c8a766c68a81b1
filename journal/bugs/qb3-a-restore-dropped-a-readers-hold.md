# qb3: a restore after a fork dropped a reader's hold

**Who found it.** An outside test of the members' own restore.

**How it showed.** Of three members, C was down while a reader opened a run. A was resumed with its memory, and gave C a few other leased keys. After the restore the hold was gone, the next run freed its run, and the paused reader got `BlobLostError`.

**Cause.** A hold is confirmed, but not chained. The restore took holds only from the best folder, and between equal heads that is the one with the highest revision, which says nothing across a fork.

**Fix.** It takes the holds on runs from every folder of that epoch. Folders with an earlier head count too, since the resumed side may have made a commit that nobody confirmed. Writers' holds are not merged: a folder that lags may show one that was ended since, and its writer would then confirm blobs that have been deleted.

**Cost.** A folder that lags can bring back a hold that was released, which keeps its run for about a day more.

**Test.** `test_a_restore_keeps_a_readers_hold_that_only_one_side_of_a_fork_has`. The original case passes.
