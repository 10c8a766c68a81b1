# g21: a reader that could not write lost its run, or could not open one

**Who found it.** The outside review of 3bd8dba.

**How it showed.** In a bucket, three refreshes deleted the run that it had open. In a folder it got `PermissionError`.

**Cause.** Retention counted runs and not time, and such a reader leaves no trace. SQLite had to write even to be read.

**Fix.** A folder's catalog can now be read without writing. The reader marks its run by a shared lock on one byte of `catalog/readers`, which retention asks about, so the run stays for as long as it is open.

A bucket has nothing like that: a client that can only get and list cannot be seen, so no fix keeps its run for good. A replaced run now stays for `keep_hours`, so that the time no longer depends on how often runs are published. The default is 24, unless the home sets `keep_runs`, which then means what it did.

**Test.** `tests/runs/test_readers_that_cannot_write.py`.

**Cost.** A bucket keeps a day's refreshes, and an erased person stays that much longer. One setting, and one key for each replaced run.

**Why the rest cannot be mended.** `test_its_run_stays_in_a_bucket_until_it_is_closed` is expected to fail. Take two histories that differ only in whether such a reader is open.
Gets and listings change nothing, so the bucket is the same in both, and it is all that retention shares with the reader. Retention therefore deletes the run in both or in neither.
If in neither, no run is ever deleted, which breaks `keep_runs` and "Erasing a person". The ways round that each need something that such a reader lacks: a right to write somewhere,
which is a hold; room for the whole run, which is an export; or a bucket that keeps old versions, which only moves the time limit into its lifecycle rule.

Version 0.3 stated this exception too, and kept the run only while it was among the last `keep_runs`. That still holds, and `keep_hours` only adds to it.

## Keeping more runs kept them for less time

**Found by** checking the proof in the limits against the defaults. Any `keep_runs` turned the 24 hours off. With hourly refreshes, raising it from 3 to 7 thus cut such a reader's time from a day to seven hours.
Now only lowering it does, which is how users ask for room or for erasure. It costs a day of replaced runs in those buckets. The test is `test_keeping_more_runs_does_not_shorten_the_day_of_a_reader_that_cannot_write`.

The proof holds for any longer time. Reads change nothing that retention can see, so it deletes at the same moment with and without the reader. Only a copy of the whole run on the reader's disk would outlast that.
