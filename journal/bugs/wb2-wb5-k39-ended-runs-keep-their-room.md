# wb2, wb5 and k39: runs that came to nothing keep their room

k39 is mended. For the other two, `cancel` now [exits 1 and says what it kept](../losses-by-name.md#cancel). An outside test of the fixes to restores found the first two, and a reading of the records the third.

A run's work may go only if it was never published. The catalog cannot prove that, since it may have gone back. So the driver writes a *completion* to the stores just before it commits.

**wb5: the driver dies between the two, and `cancel` frees nothing.** No fix exists. In one history the driver dies just before its commit. In another it dies just after, readers are given the run, and the catalog is then put back by one commit.
The catalog and the disks are the same in both, and deleting loses published vectors in the second. A further mark after the commit does not help, since the driver may die before that too. So the work is kept, and `adopt --delete-unknown` settles it.

**wb2: `cancel` frees nothing while two stores are silent,** since they may have both copies of a completion. Retention frees it once one is back.

- Writing the completion to most stores would make its absence provable, but no run could then be published while most are down.
- Putting it beside every copy, and letting the stores without one delete, fails once a repair has moved a blob and not yet its completion.

Neither would erase the copies on the silent stores.

**k39: a run that fails before its manifest keeps what it would have published.** It has no completion, so those blobs could go. But the run can be resumed, and then writes the same names.
A sweep that was paused, or delayed on its way, would take published vectors. That is [how it takes the cache](yb3-the-inputs-of-a-table-were-not-repaired.md), where it costs only time.
So the commit that gives up its scratch now counts one more *draft*, and the two steps that write the published bytes get new spaces with it. The old ones are then swept, and a driver that resumes takes back their receipts.

That is done only if no store has a manifest or a completion of the run, and too few are silent to hide one. Tying the new names to the snapshot's was dropped: a run that had been published before its catalog went back would have been finished again under other names, and its readers' blobs deleted.
A driver also refuses to publish once the run has been resumed from another snapshot, since its manifest may name an old draft. The tests are in `tests/runs/test_drafts.py`.
