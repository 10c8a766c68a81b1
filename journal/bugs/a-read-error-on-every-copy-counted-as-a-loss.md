# A read error on every copy counted as a loss

**Who found it.** A reading of the code, after lf9.

**How it showed.** If each store that had a blob gave `EIO` for it, a read raised `BlobLostError`. A follower would then go on without the night's list of files, and a server with the night alone, though the error might pass.

**Cause.** A store sends nothing for a part that it fails to read, as for one that it lacks. A folder already told the two apart.

**Fix.** Before a read says that a precious blob is lost, it has the stores inspect it. One that answers "unreadable" or "unknown" counts as unreached, until an operator accepts the loss.

**Cost.** One more request to each store for a read that fails, and a corrupt copy is hashed for it. A task's reads are as before, since its driver decides.

**Test.** `test_a_store_that_cannot_open_a_file_does_not_say_that_it_is_lost[EIO]`, which had expected the loss.
