# `verify` saw one copy, once

**What was seen.** In one run of `test_every_promise_is_kept_while_operators_act_and_machines_sicken`, with every store well, `verify` said that one of 98 blobs in the rest of the home had one sound copy.
It was a run's stamps. That run's history and logs were deleted before anyone had read them, so **the cause is not proved.**

**What was tried.** The same history ran twice more with a loop of `verify` beside it. The second time the loop looked without a pause, and met eight deletions halfway. Each was rightly set aside, since the blob was no longer kept afterwards.
We found no way for a put to be confirmed on one store, or for a kept blob to be swept.

**What the code allowed.** The stamps are the first precious blob that a run writes, and the first that a cancellation sweeps, so a look in mid-change is likely. `verify` looked once, and so could report:

- a blob that was being written, if it was listed from the stores and not from a receipt. That is so while any work there is unexplained, or a run has a completion that its record does not bear out;
- a blob that was being deleted, if it was still listed afterwards. A reader that renews its hold by the run's space does that to a run whose deletion has begun;
- a copy about which a store could not tell just then, for want of memory or descriptors.

**The rule.** A missing copy counts only if two looks miss it, and the blob is still kept after each. A corrupt copy counts at once. A sound home pays nothing. The fault test is unchanged.
If a put really was confirmed on one store, the test can still show it, unless the leader repairs it between the two looks. It repairs every 3 s.

**Two looks were not enough.** A put that is slower than both, or a writer that is killed between its copies, still showed. That is now reproduced with no timing: a running run has a blob on one store, and the stores also have its completion, or any unexplained work.
Waiting for the leader's repair would have been one more race, and `verify` may lack the right to repair. So it now asks first whether anything confirmed the blob: a receipt, a manifest that names it, or for a manifest its completion.
Only then can a missing copy count. The blobs of a run that the catalog has never heard of all count, since a lost catalog may have confirmed them. An upload's confirmation had the same window, being written after its commit.
