# o5: a store that became a worker kept removed runs

**Who found it.** A tester of the operator's tools.

**How it showed.** A machine lost the role `store` and stayed a worker. Its copies of published runs outlived retention, and `adopt --delete-unknown` said that it had deleted them.

**The cause.** Every node was asked for its spaces, but only the stores were told to sweep a precious one.

**The fix.** Every node is told.

**The test.** `test_a_sweep_reaches_a_store_that_has_become_only_a_worker`.

**The cost.** One small request to each worker for each space that is swept, as for scratch. It was not timed.
