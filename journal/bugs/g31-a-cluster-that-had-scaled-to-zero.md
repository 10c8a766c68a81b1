# g31: a run waited for a cluster that had scaled to zero

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** On a Dask cluster with `adapt(minimum=0)`, a run said `waiting for a worker` until we stopped it after four minutes, and the cluster never started one.

**Cause.** Each waited for the other. The driver submits a task only to a worker that has greeted it, and the cluster starts a worker only for a task. Ray's adapter had the same gap.

**Fix.** While there is no worker, the adapter submits one task that does nothing. On Dask it keeps the result, so that the last worker is not retired while it loads. A night of 6 M edges then published in 30 s under TLS, while Dask scaled up three times and down three times.

**Test.** `test_an_adaptive_cluster_is_asked_for_a_worker_and_to_keep_it`, and `test_a_cluster_that_has_scaled_to_zero_is_asked_for_a_node`, which sees the demand in `ray status`. Ray's autoscaler itself was not run.

**Cost.** One more task, and only if there is no worker.
