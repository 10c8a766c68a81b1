# A later rollback only warns of a mark that it cannot stop (au9, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P123.

**How it shows.** A rollback could not reach the place, and exited 1. Retention deleted the run. A later rollback, of another run, warned and exited 0, and the paused writer then left `_SUCCESS`.

**The cause.** Only a repeat of the first rollback fails for a deleted run, so that a place which has gone for good does not fail every later one. The rollback that left the run did exit 1, so only a wide reading of the promise is broken. But to fail until the place is given up would be safe.

**The fix.** One was built, and not taken: every rollback exits 1 until the writer is stopped, even after retention. Its tests passed. But a place that has gone for good then fails every later rollback, so it needed a new option to give that place up.
It was one change of 350 lines with those for rb2 and le1, and one fault test had run out of time on it, on an overloaded machine. That was too much to take untried.

**The test** is the expected failure `test_no_mark_of_a_deleted_run_appears_after_a_later_rollback_has_succeeded`.
