# h5: a Dask worker that was paused as a run ended kept its scratch

**Found by** the tester who checked the record against every promise, and by a tester of the clients.

**How it showed.** A stock Dask worker was paused during a run, and woken just after it. It kept 9 to 13 MB of scratch, and no plugin was left to clear that. So did one that Dask had paused for its memory.

**Cause.** Only the workers that took calls were told to remove their scratch.

**Fix.** If there are others, the driver leaves the rest to its plugin on the scheduler. That tells every worker, and then takes the plugins off.
A first fix had the driver wait for them all. A tester found that the plugins then stayed for an hour, and started our processes on each worker that joined.
Another found that with TLS the plugin could not connect to its own scheduler as a client, nor could it after a driver was killed. It now uses the scheduler's connections. And the driver no longer waits to its end for a worker that was paused only just before.

**Test.** `test_a_worker_that_is_paused_as_the_engine_closes_removes_its_scratch_when_it_wakes`.

**Cost.** The plugins stay until the silent worker answers, or the scheduler gives it up.

## On Ray (open)

That tester showed the same on Ray. Our actors end with their driver, and Ray has nothing like a plugin that could wait for the node. No fix was built.
A later run of the same home on that node clears the files. `test_a_node_that_is_paused_as_a_run_ends_keeps_no_scratch` is expected to fail, and runs only where Ray is installed.
