# s2: an upload was acknowledged with blobs that had no copy

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Two stores were replaced in turn during an upload, which then exited 0.

**The cause.** Nobody repairs a blob until the catalog names it, and nothing counted the copies before that commit. `synth store://` and a run's own snapshot did the same, and a repeat accepted a single copy.

**The fix.** `Blobs.secure` repairs, counts, and says what is lost. A part and a snapshot call it before their commit, and are written again if anything is lost. A repeated upload and a resumed run call it too.

**The test.** `test_an_upload_writes_again_what_was_lost_while_it_ran`, `test_a_snapshot_that_lost_a_blob_while_it_was_taken_is_taken_again`, `test_blobs_are_secured_only_with_all_their_copies`.

**The cost.** Two audits for each part or snapshot. One lost blob has the whole part written again.
