# rb6: a reader's `verify` failed after a killed night

**Who found it.** An outside test of the fix of [zc6](zc6-a-throttled-note.md).

**How it showed.** A night was killed between a commit and its note. With keys that only read, `verify` found all sound, waited a minute, and exited 1.

**Cause.** It ended like a command that must confirm a change, though it makes none.

**Fix.** If it is denied, it says that the note is behind and what mends it, and exits by the blobs alone. Any other failure to write the note still exits 1.

**Cost.** None.

**Test.** `test_verify_needs_no_right_to_write_after_a_writer_was_killed`.
