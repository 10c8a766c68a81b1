# k1: a cancelled run's permits replaced the next run's

**Who found it.** A tester of the core.

**How it showed.** One catalog member was paused for 4 s while a run was cancelled. The next run never trained a partition, and its sound workers were rested.

**The cause.** A cancelled run's driver went on without waiting for its job that commits. That job was posting its permits at the paused member. It lost to the next run's list,
and [tried again](d13-late-commit.md), since the same leader still led.

**The fix.** Unless it was deposed, a driver that leaves a plan by an error drops its batches, and waits for the one under way.

**The test.** `test_a_cancelled_runs_permits_are_not_posted_after_its_driver_has_gone_on`.

**The cost.** The next run may start one commit later.
