# dr7: a large request to a stopped task process hung the run

**Who found it.** An outside test of the driver.

**How it showed.** With 4,000 relations, no task began again.

**Cause.** The request did not fit the socket's buffer, and only the wait for the answer's first byte was watched.

**Fix.** The whole exchange is watched, as in dr2. A task's process is now also killed by a handle that knows when it started, since its ID may have been reused.

**Cost.** A thread for each call.

**Test.** `test_a_stopped_task_process_is_killed_however_large_its_request`.
