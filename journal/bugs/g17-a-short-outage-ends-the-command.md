# g17: a command gave up at once if the bucket was down as it started

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The bucket refused connections for 20 s. The command exited 1 after 6 s, and queued no run.

**Cause.** The settings, the catalog and the look for abandoned runs were read outside any wait. So were the settings in each new task process.

**Fix.** All of those wait for an hour, or as long as `--deadline`, and say what for. A damaged catalog is not waited for. Task processes get the settings from their driver.

**Test.** `test_a_run_waits_for_a_bucket_that_is_down_as_it_starts` and `test_a_new_task_process_needs_no_answer_from_the_bucket`.

**Cost.** A mistyped endpoint now makes `run` wait, with a message each minute, where it used to fail.
