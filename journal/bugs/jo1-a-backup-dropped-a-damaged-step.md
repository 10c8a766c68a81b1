# jo1: `backup` and `restore` dropped a damaged step in silence

**Who found it.** An outside test of the operator's tools.

**How it showed.** One bit flipped in a step's blob. Both commands exited 0, and every reader of the copy failed.

**Cause.** The inventory counted steps among the caches. A seal was compared only by sizes.

**Fix.** Steps are precious. A sealed backup is refused if any of its blobs fails to copy. Both commands name the current step. See [what is kept](../what-is-kept.md).

**Cost.** A home that has lost part of a kept step needs `--allow-missing` until that night goes.

**Test.** `test_no_backup_is_sealed_without_a_blob_of_a_step`, `test_no_blob_that_a_seal_lists_is_left_out_of_a_restore`.
