# A refresh that overlapped a night undid it (us12)

**Found by** an outside test of a week of nights and refreshes on a bucket.

**How it showed.** A night that had run with `--no-promote` was promoted during a refresh. The refresh then became current, and 435 untouched shoppers had their vectors from before the night again. Two killed jobs that were repeated did the same.

**The cause.** A run that has begun keeps the run that it continues. It was held for that only if a check had once held the current run. Otherwise any common ancestor was enough.

**The fix.** The exception is gone: a run of the current one's lineage is held unless it continues that very run. Starting it again from the night would retrain its saved partitions.
The cost is one refresh that exits 3. The next continues the night, and has all the rows.

**The test** is `test_a_run_under_way_does_not_undo_a_sound_night_that_is_promoted`.
