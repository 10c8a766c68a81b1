# k11: a reader let go of its run before it held it again

**Who found it.** A tester suspected it, and a developer reproduced it.

**How it showed.** A reader's lease had run out by its own clock, but the catalog still had it, as etcd does after an outage. In a test, retention came just as the reader was taking a new one, and deleted its run.

**The cause.** The reader revoked the old lease first.

**The fix.** It takes the new hold first, and keeps the old one if it cannot. A command that waits for its run does likewise.

**The test.** `test_a_hold_that_the_catalog_still_honours_is_kept_until_there_is_another`, and for the command `test_a_command_keeps_a_hold_that_the_catalog_still_honours_until_it_has_another`.

**The cost.** None.
