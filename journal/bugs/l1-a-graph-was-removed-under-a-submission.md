# l1: a stored graph was removed under a submission

**Who found it.** A tester of the operator's tools suspected it, and a developer reproduced it.

**How it showed.** `graphs --remove` came between a run's snapshot and its place in the queue. Both succeeded, and the queued run had no input.

**The cause.** The removal looked for runs once, and neither commit expected anything of the other.

**The fix.** The commit that queues such a run expects the graph's first part, and writes the key `graph-used`. Each commit of a removal expects that key as it was before it looked for runs.
So either the removal is refused, or the submission finds no such graph.

**The test.** `test_no_run_is_queued_on_a_graph_that_was_removed_meanwhile`, `test_a_removal_is_refused_if_a_run_is_queued_after_it_has_looked`.

**The cost.** One more key, and two more reads for such a run. A command of 0.3 takes no part in this.
