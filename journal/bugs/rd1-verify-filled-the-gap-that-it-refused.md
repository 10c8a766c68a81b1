# rd1: `verify` filled the gap of the copy that it refused

**Who found it.** An outside test of the fixes to copies.

**How it showed.** `verify` refused a copy that lacked a rollback, and advised copying `last-commit` too. After that the copy passed, with the rolled-back run current.

**Cause.** Since the fix of rb3 it goes on to read the blobs, and so held the run. That hold's commits took the missing names.

**Fix.** It takes no hold in such a copy. Other readers still do, which is [rd2](rd2-an-opened-copy-cannot-be-finished.md).

**Cost.** None.

**Test.** `test_verify_commits_nothing_to_a_copy_that_it_refuses`.
