# l9: a reader was not told that a retry may succeed

**Who found it.** A developer who checked a change to `test_an_open_reader_follows_the_stores_to_their_new_machines`.

**How it showed.** That test failed now and then while the stores were starting, and had been made to pass over `BlobLostError`. So it would also have passed over a false report of a loss.

**The cause.** If no store answered, a reader raised `UnavailableError`. If one answered and the blob's two holders did not, it raised `BlobLostError`, which is not among the public errors.

**The fix.** For a reader, that error is an `UnavailableError` too while any store is unreached. The test is as it was before.

**The test.** `test_a_reader_is_told_to_try_again_while_the_stores_that_have_its_blobs_are_away`.

**The cost.** None.
