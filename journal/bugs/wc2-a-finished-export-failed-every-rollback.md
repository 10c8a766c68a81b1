# A finished export failed every rollback (wc2)

**Found by** an outside test of the fixes to exports and deadlines.

**How it showed.** An `export` with no cluster was killed at its mark. It was repeated, loaded and deleted. Every `rollback` then exited 1.

**The cause.** Each try has a delivery of its own, and the repeat forgot only its own.

**The fix.** A writer that has marked also forgets the run's other deliveries to that place which have no record. It lists them before it marks, so that a later one stays. One key for all tries would let a try that fails forget its live twin's delivery. The cost is two scans of the catalog.

**The test** is `test_a_rollback_need_not_reach_an_export_that_a_repeat_has_finished`.
