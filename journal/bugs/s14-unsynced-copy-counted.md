# s14: a copy whose sync had failed was counted

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A store that could not sync its folders refused each put, but kept the file. The next audit counted it, and `verify` passed.

**The cause.** The folders were synced after the block that cleans up.

**The fix.** A new file is removed again. One that has replaced a copy stays, and is remembered as failed (s6) until its folders have been synced.

**The test.** `test_a_copy_whose_folder_could_not_be_synced_is_not_counted`.

**The cost.** One `stat` for each precious put.
