# us2: after `Client.restart()`, an adaptive Dask scaled to zero

**Who found it.** An outside test on Dask.

**How it showed.** The night waited for a worker.

**Cause.** The restart cancelled the tasks that stand for our demand, and we still counted them.

**Fix.** Cancelled ones are sent again.

**Cost.** None.

**Test.** `test_an_adaptive_dask_is_asked_again_for_cores_after_a_restart`.
