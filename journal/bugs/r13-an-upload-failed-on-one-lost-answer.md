# `synth store://` and `upload` failed on one lost answer

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The command exited 1, though the catalog was sound.

**Cause.** The note that a space is begun was committed only once.

**Fix.** It is repeated, as a hold is.

**Test.** `test_the_note_that_begins_an_upload_outlasts_a_lost_answer`.

**Cost.** None.

**Found later.** `graphs --remove` exited 1 after a lost answer too. `test_a_graph_is_stored_and_removed_whichever_answer_is_lost` tries both commands.
