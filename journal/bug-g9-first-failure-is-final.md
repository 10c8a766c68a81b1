# A worker's first failure to start was final

**How it showed.** Something held the scratch port for a moment as a run began. The worker was named, and the run waited for it long after the port was free.

**Cause.** Both adapters called the worker's setup once. The thread that restarts a dead store also died if one start failed.

**Fix.** Both repeat the setup every two seconds (`task_processes.keep_trying`), a setup that fails half way gives its port back, and the store's keeper tries again.

**Test.** `test_a_worker_whose_start_failed_is_named_and_tries_again` and `test_a_store_that_cannot_be_started_again_at_once_is_started_later`.

**Cost.** Such a worker sends one small message every two seconds.
