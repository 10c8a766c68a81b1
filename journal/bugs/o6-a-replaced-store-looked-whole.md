# o6: a replaced store looked whole, so the next one was replaced too soon

**Who found it.** A tester of the operator's tools.

**How it showed.** Two stores were replaced in turn, over a slow link. In between, `cluster status` showed every node as `ready`, with no warning. Some blobs were left with no copy.

**The cause.** An empty store is ready at once, as it must be to take its copies. The only warning was of what a *finished* repair had failed to copy, and the runbook named no wait.

**The fix.** Each start of a store has a mark, which is in its node's report. The leader collects the marks, makes a full check when one is new, and only then writes them to the catalog, in one commit with the
number of blobs that are still short. `cluster status` warns of each store whose mark is not there. So it warns from the first moment, and also while there is no leader or the catalog is slow to answer.
A warning that the leader raised would leave a gap until it had noticed. The runbook now says to wait.

**The test.** `test_status_is_not_clear_until_a_replaced_store_has_its_copies`.

**The cost.** The leader asks the stores for their reports every 3 s, for at most a tenth of its time, and each start of a store costs one full check. The warning also shows for some seconds after a plain restart,
and after a change of leader. There is one more key in the catalog, and one more field in a report. It left two gaps: [a disk that is swapped under a running store](o6b-a-swapped-disk-looked-whole.md), and [nodes of 0.3](o6c-no-warning-of-copies-beside-0-3.md).
