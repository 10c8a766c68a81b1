# vc4: a night that failed while it waited for its version could not be resumed

**Who found it.** An outside test of upgrades, at e2e021fd.

**How it showed.** The workers were upgraded too soon, and a night with saved partitions waited and failed. With the old version back, repeating it waited "for every member to join".

**Cause.** Only a queued run kept the leader from shutting older releases out, so the failure itself let it.

**Fix.** A failed run with saved partitions does too, until it is finished or cancelled, or a run of the new version is complete.

**Cost.** Until then an older release can still write. The home has no run of the new version for it to harm.

**Test.** `test_silent_workers_and_failed_runs_may_still_need_an_older_release`.
