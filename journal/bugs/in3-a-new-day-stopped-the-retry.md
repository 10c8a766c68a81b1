# in3: a new day outside the window stopped the retry

**Who found it.** An outside test of the input connectors.

**How it showed.** With Parquet times as INT96, numbers or text, a night that was repeated after the next day's file had come exited 2: "has changed". So it did if the new file had one null time or short line that `max_bad_rows` allows.

**Cause.** Only a footer's span of logical timestamps could put a file outside the window. Any other file stayed in the snapshot, in its fingerprint, and in the tasks' work.

**Fix.** `inputs/windowing.py` surveys the times of the blocks that have no span. It stops at the first that shows the file to be needed, takes integers from the statistics, and keeps the result in the cache. Rows with no time go with their file if they are under half of it and within `max_bad_rows` by themselves. Otherwise the file stays, and they are reported. We did not merely check new files at the retry, which is cheaper: an old day that had expired could not be checked, and one that expired in mid-run would still fail the night.

**Cost.** The client reads the times of each such file outside the window: once, and again for a retry or without the cache. Of a file inside, it reads one batch. This was not timed on a large lake.

**Test.** `test_days_may_come_and_go_outside_the_window_however_times_are_written`, `test_a_window_that_moves_over_known_files_keeps_exactly_its_rows`, `test_a_snapshot_of_a_version_that_surveyed_no_times_is_still_known`.

A fresh night with a window of 7 days, on 365 local files of 200,000 rows with INT96 times, took 9.3 s (9.1 to 9.8), where it took 9.2 (8.3 to 9.5). Those are three alternating runs each of ba93399c and 9a4aec29, on an idle machine of 32 cores. A lake in a bucket was not timed.
