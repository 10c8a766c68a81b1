# The thread that restarts the scheduler died, and the coordinator led on

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The scheduler died during a shortage of descriptors that lasted 3 s. Long afterwards there was none, and the node showed as ready.

**Cause.** A bare thread met an error that it did not catch. Likewise a background job that was a `partial` ended at its first error, because it had no name to log.

**Fix.** Every role and the supervisor end when any of their threads dies, and are started again. Jobs need no name. A worker's setup, the third of the kind, is [g9](g9-first-failure-is-final.md).

**Test.** `test_a_coordinator_ends_with_the_thread_that_keeps_its_scheduler` and `test_a_background_job_without_a_name_outlasts_its_errors`.

**Cost.** An error in a thread that hardly mattered now restarts its role.
