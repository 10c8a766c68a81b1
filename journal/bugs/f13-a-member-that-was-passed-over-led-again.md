# f13: a member that a restored catalog went on without led it after a power cut

**Who found it.** A tester who tried to break the fix of [f8](f8-later-disks-beside-a-restored-one.md).

**How it showed.** Two members were restored and resumed while the third was down, and an upload was confirmed. After a power cut all three started, and were `ready`. After a rolling restart the upload was gone.
With other Raft terms the whole catalog stalled, and said nothing. So did two later disks that were put back beside a restored one.

**The cause.** A disk noted only its last restart. The third's was at a revision that the restored catalog had not reached, so the restored disks seemed only to lag.
And that a member had been passed over was looked at only when it joined a running catalog.

**The fix.** A disk notes its last 1,000 restarts, and two disks are compared at the last revision that both have.
That would miss a disk with elections since the backup but no commit. So a member that was resumed from a restored copy also notes which of those that were passed over are still away, and such a disk counts as of another history unless it has that member's last restart.
A third disk that fits both counts for the restored one. We first noted this after any `cluster resume` in doubt, but then a sound disk that only lagged was missed in a later quorum, and a fault test stalled.

**The tests.** `test_a_later_disk_gives_way_though_it_was_restarted_further_on_than_the_restored_ones_are`, `test_a_disk_that_was_passed_over_gives_way_though_it_seems_only_to_lag`,
`test_disks_are_compared_at_the_last_revision_that_both_have` and `test_a_disk_that_fits_both_histories_counts_for_the_restored_one`.

**The cost.** Two files, and up to 30 kB in a report and in a read every five seconds. 0.3 ignores them.
A member that was passed over can no longer make a quorum with just one restored member, until it has joined the catalog once.
[f16](f16-a-disk-that-only-lagged-was-kept-out.md) and [f17](f17-only-the-restored-disk-knew.md) have changed both who notes it, and that cost.
