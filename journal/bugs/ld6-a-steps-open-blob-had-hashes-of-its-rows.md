# ld6: a step's open blob had hashes of its rows

**Who found it.** An outside test of a shared home.

**How it showed.** A user who may only read recovered all 100 rows of ten small files.

**Cause.** What a follower records went into the step's own blob, with sixteen hashes of each piece.

**Fix.** Pieces have no such samples any more. The rest of the record, with the files' names and times, lies in the closed blob beside the rows. Steps of 0.6 stay as they are until their night goes.

**Cost.** One more read for each step that a follower learns of.

**Test.** `test_a_steps_open_blobs_tell_nothing_of_its_files`.
