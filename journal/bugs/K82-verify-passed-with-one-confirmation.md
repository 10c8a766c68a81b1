# K82: `verify` wanted no copies of an upload's confirmation

**Who found it.** A reading of the project's own records.

**How it showed.** It passed with one copy, however old the upload was.

**Cause.** An upload writes that blob after its commit, so `verify` could meet it half written.

**Fix.** It counts. `verify` first gives the writer or the leader 20 s, as for a third copy.

**Cost.** That wait, if a confirmation is short.

**Test.** `test_an_upload_that_is_writing_its_confirmation_is_no_problem`.
