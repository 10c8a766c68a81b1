# jk6: `cancel` took another cluster's worker of the same name for cleared

**Who found it.** An outside test of the connectors.

**How it showed.** It exited 0, and the first cluster's disks kept the ids.

**Cause.** Keepers were known by name.

**Fix.** They are known by a random mark in their folder.

**Cost.** None.

**Test.** `test_workers_of_the_same_names_do_not_clear_another_clusters`.
