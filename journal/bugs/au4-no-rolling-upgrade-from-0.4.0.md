# A cluster of 0.3 or 0.4.0 cannot be upgraded one machine at a time (au4, open)

**Found by** [an outside reading of the promises](../settling-the-promises.md): P37.

**How it shows.** An upgraded member finds its disk outdated, and waits for `cluster restore`. Every run is kept.

**The cause.** Those versions have no epoch and [no marks](../a-quorum-of-marks.md). A member could keep their rules until all are upgraded, so this is not proved necessary.

**The fix.** None was tried.

**The test** is the expected failure `test_a_member_that_is_upgraded_alone_can_start_from_its_disk`.

**Since 0.6,** [one upgrade](../one-upgrade.md) settles this.
