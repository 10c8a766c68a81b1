# A table left its run in the temporary folder (us4)

**Found by** an outside test of tables on a bucket.

**How it showed.** Each table without `--scheduler` left a copy of its run's vectors in `$TMPDIR`, for good.

**The cause.** Tasks cache what they read from a bucket, and only an embedded run's retention looked there.

**The fix.** Every table, and every run with a scheduler, ends by deleting this machine's cached copies, and the scratch that no unfinished run or live table owns. So what a killed table leaves goes with the next one.

**The cost.** The next table or embedded night on that machine fetches the run again.

**The tests** are `test_a_table_leaves_no_copy_of_its_run_in_the_temporary_folder` and `test_a_machine_sweeps_its_scratch_of_runs_that_have_ended_elsewhere`.
