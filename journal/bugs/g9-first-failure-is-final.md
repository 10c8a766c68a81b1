# A worker's first failure to start was final

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Something held the scratch port for a moment as a run began. The worker was named, and the run waited for it long after the port was free.

**Cause.** Both adapters called the worker's setup once. The thread that restarts a dead store also died if one start failed.

**Fix.** Both repeat the setup every two seconds (`task_processes.keep_trying`), a setup that fails half way gives its port back, and the store's keeper tries again.

**Test.** `test_a_worker_whose_start_failed_is_named_and_tries_again` and `test_a_store_that_cannot_be_started_again_at_once_is_started_later`.

**Cost.** Such a worker sends one small message every two seconds.

**Found later: a worker that could not even import graphquilt.** A stale NFS handle does that. On Dask it was named, and never tried again. On Ray its actor was dead for good, and the run said only "waiting for a worker".
Dask's worker is now [reminded](g14-plugin-sent-once.md) like one that has no plugin. On Ray the node is named with the cause, and gets a new actor every 20 s, if the driver still leads.
That costs one short-lived process every 20 s on a Ray node that has no graphquilt. The tests are `test_a_worker_that_could_not_load_graphquilt_at_first_tries_again` and `test_a_node_whose_actor_could_not_start_is_named_and_tried_again`.
