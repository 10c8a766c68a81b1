# jg5: a Delta checkpoint reached a file outside its table

**Who found it.** An outside test of the guards.

**How it showed.** A sidecar in another table gave a run that table's partition values.

**Cause.** The library followed it before any path was checked.

**Fix.** `delta_log` first reads the checkpoints and `_last_checkpoint`. A sidecar must be a plain name, and a local log may have only regular files that lie in the table. The library reads the log again afterwards, so an author who swaps a checkpoint between the two readings is not stopped.

**Cost.** One more listing of the log, and the last checkpoint's footer and one column.

**Test.** `test_a_checkpoint_reaches_nothing_outside_its_table`.
