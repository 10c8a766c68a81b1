# k6: a late receipt saved a partition that was then trained again

**Who found it.** A tester suspected it, and a developer reproduced it.

**How it showed.** On a cluster, one commit of receipts was delayed while the run's deadline passed and its command was repeated. It arrived just after the new driver had read the receipts. Two partitions were then saved, and both were trained again.

**The cause.** Both drivers had one leader, and so one fence. [Such a commit expects the run's progress to be unchanged](d13-late-commit.md), but the new driver first wrote that only after it had read the receipts.

**The fix.** A driver writes the progress back, as it is, before it reads anything else of the run.

**The test.** `test_a_late_receipt_saves_no_partition_that_the_next_driver_is_to_train`.

**The cost.** One read for each run, and one commit for each that is resumed.
