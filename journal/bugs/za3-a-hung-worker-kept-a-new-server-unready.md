# za3: a hung worker kept a new server from its first run

**Who found it.** An outside test of the fixes, at d3031cf2.

**How it showed.** The server started before any run was current, and one worker paused as it started. It never became ready.

**Cause.** The fix of ya5 ended the wait for all workers only once a run was served.

**Fix.** The wait ends when any worker listens.

**Cost.** None.

**Test.** `test_a_worker_that_hangs_as_it_starts_does_not_keep_the_others_on_an_old_run`.
