# ya6: `groups` exited 0 for a run that it had seen rolled back

**Who found it.** An outside test of the clients, at a16345f2.

**How it showed.** With a home that it could only read, and a place where it could not delete, `_SUCCESS` stayed and nobody was told.

**Cause.** The failure to delete the mark replaced the error about the rollback, and `groups` passed over it.

**Fix.** It exits 3, and says which file to delete.

**Cost.** None.

**Test.** `test_a_mark_that_cannot_be_taken_back_is_reported`.
