# o11: taking a store out turned readers away

**Found by** a tester of the operator's tools.

**How it showed.** A store was taken out of `cluster.toml`, and the other nodes were restarted in turn, stores first. While one restarted, a reader got `BlobLostError` for 2 s. `cluster status` had no warning.

**Cause.** Readers drop a store as soon as their file does. The leader [drops none until it is restarted](k8-a-leader-did-not-know-new-stores.md), so it counted that store's copies and made no others.

**Fix.** While the leader uses a store that its file no longer names, it also repairs the precious blobs through a client that goes by the file, and it trims nothing. That only adds copies, and what counts as lost is unchanged.
Copying takes time, so `cluster status` warns until the coordinators are restarted, and the runbook now gives the order.

**Test.** `test_a_leader_replaces_the_copies_on_a_store_that_was_taken_out_since_it_started`, `test_a_leader_trims_nothing_while_it_uses_a_store_that_was_taken_out`.

**Cost.** The leader reads the file once more every 3 s. From the edit until its restart it audits all precious blobs for up to a fifth of its time, and the copies pass through it.
A reader whose file is edited before those copies are made has only one of some blobs meanwhile.
That breaks no promise, and loses nothing. To that reader the store is the one machine that may be lost, and it is served. It is turned away only if a second store goes down before the copies are made, as after any loss.
Nor could it do better, since its file no longer has the address.

**Found later,** by a tester who tried to break the fix. The warning went when a standby took over that had not been restarted either, since it was inferred from the number of stores that had been counted.
The leader now says so itself: `test_a_standby_that_takes_over_says_that_it_too_counts_a_store_that_was_taken_out`.
