# l11: a deadline waited for another command's export

**Who found it.** A tester of the core suspected it, and a developer reproduced it.

**How it showed.** With no cluster, a queued command went on waiting past its deadline while another led but drove no run, as when it exports.

**The cause.** A command failed its own run only if it led, or nobody did. Otherwise it relied on the leader, which counts time only while it drives.

**The fix.** A command that does not lead fails its overdue run whoever leads. As with `cancel`, the commit expects the run's record to be unchanged.

**The test.** `test_a_deadline_passes_while_the_leader_drives_no_run`.

**The cost.** None.
