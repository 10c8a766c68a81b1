# K31: a paused restore switched a folder to a copy that had gone

**Who found it.** The documents admitted it.

**How it showed.** If the folder was replaced by hand during the pause, every command refused it until the next restore.

**Cause.** The fence and the pointer were written by their paths, whatever had happened to the copy.

**Fix.** Their drafts now lie inside the copy, so the link that names them fails once that has gone.

**Cost.** None.

**Test.** `test_a_restore_that_wakes_in_a_folder_that_was_put_back_does_not_switch_it`.
