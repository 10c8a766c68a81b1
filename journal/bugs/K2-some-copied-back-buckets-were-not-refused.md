# K2: some buckets that were copied back were not refused

**Who found it.** A reading of the project's own records.

**How it showed.** A bucket was let in before `verify` had guarded it, if the copy was taken after a killed command, or was changed elsewhere. A late deletion could then take a blob after the user had let the source go.

**Cause.** The check needed a record of the very note that the copy ends with, under the same URL.

**Fix.** It also refuses a note that is recorded under another URL, and a barrier that is newer than the one recorded. Two copies still pass. One has no record of this URL, as from 0.5, and has just the bytes and times of a move to a new prefix. The other was taken after a killed command, and is put back by a tool that skips unchanged objects. Its one new time is the note's, as after a command that mends the note and is killed too.

**Cost.** None. The same listing has the times.

**Test.** `test_a_bucket_that_was_copied_back_is_refused_whichever_command_came_last`.
