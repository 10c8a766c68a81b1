# uf1: rows inside the window were dropped for their folder's name

**Who found it.** An outside test of the fixes to input.

**How it showed.** Files had their own column `date`, and one feed had landed in the next day's folder. The night exited 0 with 400 of 696 nodes.

**Cause.** The fix of in4 believed the folders that it had not opened, since the files inside the window agreed with theirs.

**Fix.** The client reads the footer or header of each file that was passed over. One that has the column is opened, and if it may have a row inside, the whole table is judged as if its folders had no dates. Opening the others only when a file inside has the column would not do: a compaction may add it to old files alone. A file outside that has no readable footer or header is taken for one that is still being written.

**Cost.** One read for each file outside the window, as before in4.

**Test.** `test_rows_inside_the_window_are_read_whatever_their_folder`, `test_text_whose_own_times_bear_out_its_folder_is_scanned_only_once`.
