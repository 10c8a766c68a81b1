# ju3: an erasure never finished once an export's folder was deleted

**Who found it.** An outside test, as the privacy team.

**How it showed.** After `rm -r exports` the export stayed listed, and `outputs --abandon` exited 2.

**Cause.** A missing folder may be a missing mount, and nothing took an operator's word for it.

**Fix.** `--abandon` writes off whatever this machine cannot see, and the holder's advice names it.

**Cost.** None.

**Test.** `test_the_advice_ends_one_that_was_deleted_with_the_folder_above`.
