# yb5: a revived run's vectors were neither repaired nor verified

**Who found it.** An outside test of the operator's tools, at a16345f2.

**How it showed.** The catalog went back to the middle of a run that had since been published. The stores were replaced in turn, each after `verify` had passed. An open reader lost that run, and undoing the restore did not bring it back.

**Cause.** The list of what is kept for unknown runs left out every run in the queue.

**Fix.** A queued run's work is on that list if the stores show that it was once complete.

**Cost.** None.

**Test.** `test_a_revived_runs_vectors_are_cared_for_while_it_is_queued_again`.
