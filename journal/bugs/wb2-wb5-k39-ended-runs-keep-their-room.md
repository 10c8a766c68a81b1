# wb2, wb5 and k39: runs that came to nothing keep their room

k39 is open. For the other two, `cancel` now [exits 1 and says what it kept](../losses-by-name.md#cancel). An outside test of the fixes to restores found the first two, and a reading of the records the third. Each has an expected failure. The designs below were reasoned through, and none was built.

A run's work may go only if it was never published. The catalog cannot prove that, since it may have gone back. So the driver writes a *completion* to the stores just before it commits.

**wb5: the driver dies between the two, and `cancel` frees nothing.** No fix exists. In one history the driver dies just before its commit. In another it dies just after, readers are given the run, and the catalog is then put back by one commit.
The catalog and the disks are the same in both, and deleting loses published vectors in the second. A further mark after the commit does not help, since the driver may die before that too. So the work is kept, and `adopt --delete-unknown` settles it.

**wb2: `cancel` frees nothing while two stores are silent,** since they may have both copies of a completion. Retention frees it once one is back.

- Writing the completion to most stores would make its absence provable, but no run could then be published while most are down.
- Putting it beside every copy, and letting the stores without one delete, fails once a repair has moved a blob and not yet its completion.

Neither would erase the copies on the silent stores.

**k39: a run that fails before its manifest keeps what it would have published.** It has no completion, so those blobs could go. But the run can be resumed, and then writes the same names.
A sweep that was paused, or delayed on its way, would take published vectors. That is [how it takes the cache](yb3-the-inputs-of-a-table-were-not-repaired.md), where it costs only time.
A fix needs new spaces for the last stage at each resumption, as snapshots have. `cancel` frees the room now.
