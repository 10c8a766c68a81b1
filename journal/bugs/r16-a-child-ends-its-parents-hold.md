# r16: a forked child's exit ended its parent's hold

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A server forked workers. When one exited, retention deleted the run that the parent still had open.

**Cause.** The child inherited the finalizer that revokes the lease, and had no thread to renew a lease of its own.

**Fix.** A child forgets the inherited lease, and takes its own within ten seconds, whether or not it reads. A parent that closes while a child still counts on its hold lets the lease lapse, and does not revoke it. A pipe that children inherit tells it so.

**Test.** `test_a_child_that_ends_leaves_its_parents_hold_alone` and `test_an_inherited_reader_keeps_its_run_after_the_parent_has_closed_its_own`.

**Cost.** Each child that lives ten seconds has a hold and two threads, and each reader has a pipe. A run may be freed up to two minutes later.
