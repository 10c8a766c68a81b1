# h5: a Dask worker that was paused as a run ended kept its scratch

**Found by** the tester who checked the record against every promise, and by a tester of the clients.

**How it showed.** A stock Dask worker was paused during a run, and woken just after it. It kept 9 to 13 MB of scratch, and no plugin was left to clear that. So did one that Dask had paused for its memory.

**Cause.** Only the workers that took calls were told to remove their scratch.

**Fix.** All are told. The plugins are taken off only once all have answered or failed, and otherwise after an hour, as when a driver is killed.

**Test.** `test_a_worker_that_is_paused_as_the_engine_closes_removes_its_scratch_when_it_wakes`.

**Cost.** The plugins may stay for an hour after a run that ended beside a silent worker.
