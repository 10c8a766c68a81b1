# jc1: a restarted follower lost rows of a large file

**Who found it.** An outside test of the clients.

**How it showed.** Killed between a file's two steps, it left readers 925,297 of 990,000 rows.

**Cause.** It took the file's own first part for a sign of a compaction, and then every repeat for a copy.

**Fix.** The rows that steps have had from a file are taken off first, by their hashes. See journal/a-file-excuses-its-rows-once.md.

**Cost.** A file of over 400,000 rows is read twice.

**Test.** `test_a_file_that_was_half_taken_keeps_its_own_repeats`, `test_random_lakes.py`.
