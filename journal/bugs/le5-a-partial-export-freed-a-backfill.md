# le5: a partial export let retention delete a backfill

**Who found it.** An outside test left it as a lead. It was then reproduced within one process, not on a cluster.

**How it showed.** After an export with `--type` or `--changed-since`, retention deleted a backfill that had never been exported whole.

**Cause.** Any complete export but a table counted.

**Fix.** Those two do not count either.

**Cost.** A backfill that is only wanted in part stays until `keep_runs` later runs are published.

**Test.** `test_a_backfill_that_was_exported_only_in_part_still_waits`
