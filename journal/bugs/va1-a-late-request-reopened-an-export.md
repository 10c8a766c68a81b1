# A late request reopened an export (va1)

**Found by** an outside test of a cluster under faults.

**How it showed.** A catalog member was paused with an export's request. Another took it, and the export was written, rolled back and deleted. The member woke, and the export was written again.

**The cause.** The request's commit had no condition, and so turned a complete record back into a waiting one.

**The fix.** It expects the revision that its client read.

**The test** is `test_a_request_that_arrives_again_late_does_not_reopen_its_export`.
