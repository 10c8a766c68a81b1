# zc6: a throttled `last-commit` lets a cut copy pass (open)

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** The store answered 503 for that name during a `rollback`, which exited 0. A later plain copy had the note and lacked the commit. It was restored, with the rolled-back run current.

**Cause.** No commit fails for its note, and only the next lasting commit mends that.

**Why it is open.** It was found late, and no fix was built. Two were weighed. To fail the command after its commit would report a change that stands as one that failed. To write the note first, and commit only then, would make whole copies of a killed writer's home look cut, and could keep a full disk from being emptied. Left to try: let a command wait for its note before it exits, and let `verify` mend it. Without the note, every such copy passed, so it stays.

**Test.** `test_a_copy_that_lacks_a_commit_whose_note_was_throttled_is_not_restored`, which is expected to fail.
