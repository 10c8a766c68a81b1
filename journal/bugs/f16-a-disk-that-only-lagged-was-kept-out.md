# f16: a disk that only lagged was kept out for good

**Who found it.** A tester who tried to break the fixes of f9 and f13.

**How it showed.** One member was down while another's folder was copied to a new disk and resumed. Then the third was lost, and the first returned. Both waited, and `cluster resume` did not end that.

**The cause.** Since f13 a disk that was passed over counts as of another history, and that was looked at before the operator's permission.

**The fix.** `cluster resume` overrules that suspicion, if the disks that nobody has passed over are too few for a quorum. Disks whose notes contradict each other still wait.

**The tests.** `test_an_operator_may_let_a_disk_that_was_passed_over_make_a_quorum` and `test_an_operator_overrules_only_a_suspicion_and_only_for_want_of_a_quorum`.

**The cost.** If that disk's log had really gone on, Raft could prefer it, as before f13. Since the second fix of [f17](f17-only-the-restored-disk-knew.md), such a disk stays out.
