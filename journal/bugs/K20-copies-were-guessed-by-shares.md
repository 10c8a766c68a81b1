# K20: copies were guessed by shares, which erred both ways

**Who found it.** A reading of the project's own records, and then by one of the clients.

**How it showed.** After one compaction of a lake without times, a fresh file lost 174 of its 1,000 rows.

**Cause.** A file that had gone excused its rows for ever, and half of a file was enough.

**Fix.** Each known row excuses one copy. Other repeats wait 30 seconds. See journal/a-file-excuses-its-rows-once.md.

**Cost.** Real repeats are served 30 seconds later. A compaction takes a step, even with no new row.

**Test.** `test_a_file_that_has_gone_excuses_each_row_once`, `test_repeats_wait_for_their_original_to_go_and_then_count`, `test_random_lakes.py`.
