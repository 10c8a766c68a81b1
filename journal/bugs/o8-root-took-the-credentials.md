# o8: `cluster renew` as root left credentials that the node could not read

**Who found it.** A tester of the operator's tools suspected it, and a developer showed it.

**How it showed.** After a renewal by root, every file in `credentials/` was root's, and readable by nobody else. The runbook has the nodes run as `graphquilt`.

**The cause.** Each file is replaced by a new one, which belongs to whoever wrote it.

**The fix.** When root replaces a file, the new one gets the old one's owner and group. A draft that is a symbolic link is refused, so that nobody is given another file that way.

**The test.** `test_credentials_that_root_renews_keep_their_owner`.

**The cost.** None.
