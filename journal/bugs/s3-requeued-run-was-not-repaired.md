# s3: the saved partitions of a requeued run were not repaired

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A run missed its deadline, was repeated at once, and queued behind another. Two stores were replaced in turn, and a third of its saved partitions had no copy left.

**The cause.** The leader's `Inventory` cached each run's blobs under a key made of its state. Reopening a run restored the key that it had before any partition was saved. A run that was set aside kept that key too, since receipts change no record.

**The fix.** Only lists that can never change are cached: those of runs that have ended for good, and a snapshot's, under its listing. That covers the run that is set aside as well.

**The test.** `test_partitions_that_a_run_saves_with_no_change_to_its_record_are_repaired`.

**The cost.** Each full check reads the lasting receipts of the runs that can be resumed.
