# mb1: `upload --keep` turned a file's ids into stars

**Who found it.** An outside test of the fix of [jk8](jk8-upload-stored-columns-that-no-run-reads.md).

**How it showed.** The first row of a part without a header had the term `time`. After `--keep 1 --keep 2`, a run published the shoppers `**`, `***` and `****`.

**Cause.** The upload took that row for a header. The run did not, and nothing compared the two readings.

**Fix.** Text that lost columns has one reading, and a run that takes its header or delimiter otherwise is refused. With only positions in `--keep`, no header is guessed. Nor does a folder's name stand in for a column that was left out.

**Cost.** A header cannot be uploaded with positions alone, if that leaves a column out.

**Test.** `test_text_that_lost_columns_has_the_rows_of_the_file`, `test_text_that_lost_columns_is_read_only_as_its_upload_read_it` and `test_a_folders_name_does_not_stand_in_for_a_column_that_was_left_out`.
