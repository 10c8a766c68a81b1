# in4: files outside the window stopped the night

**Who found it.** An outside test of the input connectors.

**How it showed.** With the time in `date=` folders, the next day's unfinished Parquet file, or a short line in an expired CSV, gave exit 2.

**Cause.** Every file was judged by its name, opened, scanned and bound before the window was applied.

**Fix.** The order is reversed. The listing passes over the folders that are outside, and a file's other columns are bound only once its times show it to be needed. A file's own column overrules its folder, so the folders are believed only while the files inside agree with theirs. A backfill looks for times in the same way.

**Cost.** None. An unfinished file whose times are in a column still refuses the night, since it may hold late rows.

**Test.** `test_a_file_that_its_folder_places_outside_is_not_judged`, `test_a_folder_is_believed_only_if_the_files_own_times_are_the_same`, `test_a_backfill_opens_no_folder_after_its_date`.
