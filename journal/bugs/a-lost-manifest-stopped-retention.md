# A refresh's lost manifest stopped retention for every run

**Who found it.** It was a lead from an outside reading of retention.

**How it showed.** In a test, later runs kept their snapshots and caches for as long as that refresh was kept.

**Cause.** If what one run shares could not be read, only scratch was freed.

**Fix.** Runs that descend from it are swept as usual, since it can share nothing of theirs. No whole run is deleted until it is itself retired.

**Cost.** None.

**Test.** `test_a_refreshs_lost_manifest_keeps_what_came_before_it_and_not_what_came_after`.
