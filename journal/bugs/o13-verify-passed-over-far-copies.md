# o13: `verify` passed over a copy beyond a blob's likely holders

**Found by** a tester of the operator's tools, as a suspicion.

**How it showed.** With five stores, a blob had two sound copies and a corrupt one on the store that it prefers least, as it may after a growth. The examination behind `verify` found nothing wrong.

**Cause.** Once the four likely holders had two sound copies, no other store was asked.

**Fix.** A thorough survey also asks every other store which precious blobs it has, and reads those. So `verify` reports such a copy, and the scrub mends it. It is still not trimmed, and goes with its run.
That breaks no promise: none limits a blob to two copies, and a sweep goes to every store, so retention and erasure take this one too. It costs at most the room that the old stores already used.

**Test.** `test_a_copy_beyond_the_likely_holders_is_read_and_mended`.

**Cost.** With over four stores, `verify` and each scrub ask every store about every precious blob, in about 110 bytes each. Each question took the asker 1.5 µs, with 8 stores.
By arithmetic that is 2 s for 25,000 blobs on 57 stores, and 23 s on 600. A store that is late with these answers is passed over.
