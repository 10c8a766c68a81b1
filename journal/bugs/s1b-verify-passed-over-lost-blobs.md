# s1b: a plain `verify` passed over blobs that a night had done without

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A shard of last night was zeroed, and tonight went on without it. `verify` said that the rest of the home was sound, and exited 0, though a rollback would have led to a run that cannot be read.
Nor did it notice if such a blob had come back with a single copy.

**The cause.** When `verify` [came to cover the whole home](s1-verify-covered-one-run.md), it left those blobs out, as if nothing could bring them back.

**The fix.** It reads them like any other, and exits 0 only if all are sound. Each such problem names the run that did without the blob.

**The test.** `test_verify_fails_for_a_blob_that_a_later_run_did_without_until_it_is_back`. `test_the_nodes_of_a_lost_shard_are_trained_again` now names the run that it verifies, which is what a plain `verify` meant when that test was written.

**The cost.** After a real loss a plain `verify` fails until retention has removed the damaged run. `verify --run` of the new run passes.
