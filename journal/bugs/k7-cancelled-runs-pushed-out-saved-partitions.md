# k7: cancelled runs pushed out a failed run's saved partitions

**Who found it.** A tester.

**How it showed.** With `keep_runs = 2`, two later runs were cancelled. Retention then deleted a failed run that had ten saved partitions, and its ID could no longer be resumed.

**The cause.** A failed run was kept only among the last runs of any kind.

**The fix.** Failed runs that have a saved partition form one more group, together with the published runs. So such a run goes only after `keep_runs` later ones were published, or saved partitions of their own.
To keep it for good was rejected: retention promises to delete old runs, and nights that keep failing would fill the disks until none could be published.

**The test.** `test_later_runs_that_came_to_nothing_do_not_push_out_saved_partitions`.

**The cost.** Up to `keep_runs` failed runs stay longer, with the runs that they continue. Each pass of retention reads the failed runs' receipts of partitions.
