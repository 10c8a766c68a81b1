# Older edges replaced a run of 0.3 (yb4)

**Found by** an outside test of upgrades.

**How it showed.** The first night after an upgrade from 0.3 became current, though its edges ended three days before the current run's. So did rows that 0.3 had rolled back, in a file that was compressed anew.

**The cause.** The records of 0.3 have neither the newest edge nor a checksum of the rows.

**The fix.** Its manifest has the latest time that it saw. The census passes that on, and a night that ends over an hour before it is held.

**The cost.** One `promote`, if 0.3 had believed a date in the future.

**Still open.** Rows that 0.3 rolled back pass if their files were written again. There is no checksum to know them by. We did not try to compare them with what is kept of the rejected run.

**The test** is `test_older_edges_are_held_though_the_current_run_is_of_0_3_and_recorded_no_end`.

**Since 0.6,** [one upgrade](../one-upgrade.md) settles this.
