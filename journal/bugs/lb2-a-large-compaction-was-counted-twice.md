# lb2: a large compaction with late rows was counted twice

**Who found it.** An outside test of the limits of steps, which also found that one repeated row cost a large file all its repeats (lb5).

**How it showed.** Readers got 1,807,000 edges for 967,000 rows.

**Cause.** Each part of 400,000 rows was judged alone.

**Fix.** A file is judged whole, before any of it is taken. See journal/a-file-excuses-its-rows-once.md.

**Cost.** About 100 bytes of memory for each of its rows.

**Test.** `test_a_file_is_judged_whole_however_it_is_cut`.
