# lf5: `rollback` took a corrupt run

**Who found it.** An outside test of the fixes of 0.7.

**How it showed.** One bit had rotted in the older night of a folder. `rollback` exited 0, and readers then got errors.

**Cause.** `rollback`, `pin` and `promote` asked only for the sizes of the run's blobs.

**Fix.** A folder reads them, and a cluster's stores read their own copies. A bucket is still asked for sizes: its store checks its own bytes, and the client would have to download the whole run while readers wait for the rollback. So an object that someone has overwritten with as many other bytes still passes there, and only `verify` finds it.

**Cost.** Those commands read the run once, about 300 bytes a node, on one machine for a folder. That was not timed on a large run.

**Test.** `test_readers_are_not_given_a_run_that_has_lost_a_blob`, with `flip_a_bit`.
