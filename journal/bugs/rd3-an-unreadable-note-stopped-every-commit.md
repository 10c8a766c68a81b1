# rd3: an unreadable `last-commit` stopped every commit

**Who found it.** An outside test of the fixes to copies.

**How it showed.** That one file gave an I/O error, or was another user's. `run` and `rollback` failed, and readers got no hold.

**Cause.** Since the fix of hm3, each client reads it before its first commit.

**Fix.** A client that cannot read it goes on, and the next change replaces the file.

**Cost.** A reader of a cut copy that fails in just that read can still hide the cut.

**Test.** `test_a_note_that_cannot_be_read_stops_no_commit`.

**Since 0.6,** [sealed backups and one check for a cut](../sealing-backups.md) settle this.
