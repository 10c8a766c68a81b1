# qc4: reduced vectors turn after an upgrade and a rollback (open)

**Who found it.** An outside test of shared folders, restores and upgrades.

**How it showed.** 0.4 made the nights a and b, and c continued b. After `rollback a`, d continued a. A node's mean cosine from c to d was 0.988 in 128 dimensions, and 0.755 in 32.

**Cause.** Runs of 0.4 have no axes, so each is fitted its own, which its successors inherit.

**Why it is open.** It was found late, and no fix was built. To fit the older runs alike needs an ancestor that retention may have deleted, and would change exports that were already made. Left to try: let a run that continues one without axes take those of the latest run in the same space that has some. That changes a run's spec.

**Test.** `test_runs_of_0_4_that_continue_each_other_have_one_projection`, which is expected to fail.

**Since 0.6,** [one upgrade](../one-upgrade.md) settles this.
