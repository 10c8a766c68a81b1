# g18: one bad object under catalog/ locked a home, or lost its last commit

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A flipped bit in the checkpoint gave every command a traceback, and a missing commit gave "it is gone". If the last commit went missing, nothing showed at all.

**Cause.** Each commit and checkpoint had one copy, errors of decoding were not caught, and `adopt` replayed the log before it started over.

**Fix.** Each is now kept twice, and one earlier checkpoint is kept too. A writer creates the original, lists the log, creates the copy, and only then confirms.
A client reads both objects of each commit that it replays, and if it may write, it replaces one that is missing or damaged. So a commit whose writer died half way gets its copy before anyone builds on it.

- The copy's name holds a checksum of its parent's nonce, so all who would follow that parent race for it. If the original is lost and another writer takes its name, the copy decides.
- A writer that was paused before its copy lists once more, since that name too is free after compaction. In a folder it always does, and in a bucket after 10 s.
- If both objects are lost, the commit is named, and `adopt` moves the log to `catalog-damaged-*`. Only for the very last commit does that go unseen.

**Test.** `test_any_one_object_can_be_lost` and the five after it in `tests/storage/test_late_requests.py`; and `test_the_last_commit_outlasts_the_loss_of_either_copy_and_then_of_the_other`, in a bucket and a folder.

**Cost.** A commit takes three requests in a row and not two, and in a folder four syncs and not two. A new client fetches twice as many commits. A checkpoint is written twice, after its writer has read the one before. The log takes twice the room.

The format only gains objects. Version 0.3 passes over them, and can still share a bucket: its commits get their copies from the next newer client, and until then have one.
