# s6: a disk that gave back no data counted as a copy

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Readers read around a store's bad copies, and `verify` named them. Nothing was repaired, and the loss of another store took the current run.

**The cause.** The repair judged by `stat`, and only the scrub read data, which waits up to four hours on a busy cluster. Stores and readers told nobody what they had met.

**The fix.** A store remembers each copy that has failed a deep inspection, in memory that its processes share, and answers "corrupt" for it until it is written again or read whole. It inspects a precious copy when a read of it gives nothing, and when a client that got a bad part asks. Only the store's own hash condemns a copy, so a reader cannot. After one bad copy it tries others at random until twenty in a row are sound, which finds all of a dead disk. The repair reads a replaced copy back, and turns to another store if that fails.

**The test.** `test_a_copy_that_has_failed_anyone_is_no_longer_counted`, `test_one_bad_copy_has_the_rest_of_its_disk_looked_at`, `test_copies_that_failed_only_for_a_while_are_counted_again`.

**The cost.** A read that meets a bad part waits while the store hashes that blob once. A store that restarts forgets, until the copy fails again.
