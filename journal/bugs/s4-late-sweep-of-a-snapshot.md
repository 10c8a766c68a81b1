# s4: a late sweep deleted the snapshot of a resumed run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A client marked a failed run as having made room, and was paused. The run was resumed with its snapshot whole, and the sweep then deleted that. The run waited, and failed.

**The cause.** A sweep cannot be fenced, and a resumed run used the very space that had been condemned.

**The fix.** A run that has made room is resumed from a new snapshot, in the space `RUN.1`, then `RUN.2`. A sweeper names only the spaces up to that in the record which it marked. If a resume dies half way, the next sweeper first moves the record on to that space, by a compare-and-swap. A driver that still has the old snapshot lets the run go, and takes it up again.

Scratch keeps its spaces, because receipts name them. The sweeper reads the record again before each. A sweep that is already on its way can still delete scratch, which is then recomputed.

**The test.** `test_a_late_sweep_takes_nothing_from_a_run_that_has_been_resumed`, and the two after it.

**The cost.** Such a resume always takes the snapshot again. The record has no new field. An older client cannot restore a snapshot that has moved, and says that it is lost.
