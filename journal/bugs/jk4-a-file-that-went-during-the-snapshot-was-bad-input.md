# jk4: a file that went during the snapshot was bad input

**Who found it.** An outside test of the connectors.

**How it showed.** The command exited 2 with "no such object".

**Cause.** Only a run that was already queued got a new snapshot.

**Fix.** The snapshot is taken again, for local files too. After three tries the exit code is 1. A file that a table's log names, and that is missing, is still bad input.

**Cost.** None.

**Test.** `test_a_compaction_brings_a_new_snapshot`.
