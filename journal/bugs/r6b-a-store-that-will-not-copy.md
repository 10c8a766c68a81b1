# A store that would not copy never got its `_SUCCESS`

**Who found it.** A reviewer of the fix for [r6](r6-a-rolled-back-night-was-delivered.md), which caused it.

**How it showed.** When a store answered the copy of the draft with 400 or 405, the export failed with "waiting to export", with all its files in place.

**Cause.** Only 401, 403, 404 and 501 were taken to mean that it will not copy. Any other answer was an outage.

**Fix.** Every status from 400 to 499 means that, except 408, 409 and 429, which may pass. The mark is then written directly, if the draft is still there.

**Test.** `test_a_bucket_need_neither_copy_nor_delete` and `test_a_bucket_that_is_only_busy_gets_no_mark_that_a_rollback_could_not_stop`.

**Cost.** A 400 that would have passed also gets the direct write, which a rollback cannot stop once it is on its way.

**Found later,** by the tester of this fix, from the code. S3 also answers a timeout with 400. That is now waited out, like a 408.
