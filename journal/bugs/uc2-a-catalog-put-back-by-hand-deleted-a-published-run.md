# uc2: a catalog that was put back by hand deleted a published run

**Who found it.** An outside test of backups and retention.

**How it showed.** The user's own etcd went back to a snapshot from the middle of a night. The revived run was cancelled or pushed out, and with the newer etcd back, the current run was lost.

**Cause.** The fix of [tc2](tc2-a-backup-from-mid-run-deleted-the-published-run.md) looked for a revived run only in a new epoch, and only `cluster restore` begins one.

| Option | Why not |
|---|---|
| Keep every unfinished run whose manifest is on the stores | A run that is cancelled in its last minutes would keep its room, and erased data, until an operator noticed |
| Compare the manifest with the receipts | A backup from after the last receipt looks like a failure |
| A blob that says "unpublished", deleted before the commit | A store that was down, or a copy over the folder, brings it back |
| **A blob that says "complete", written just before the commit** | Chosen |

**Fix.** The driver stores that *completion*, and takes it back if a `cancel` beats its commit. A run whose record does not bear its completion out is preserved, and for a refresh so are the earlier runs. That ends when the run is finished again, or with `adopt --delete-unknown`.
It covers a revived run that starts again under a new plan, too. While as many stores are silent as a blob has copies, every run that was given up counts as revived.

**Cost.** One tiny blob for each run, and one more check of it in each repair. A driver that dies between the blob and the commit leaves a run that `cancel` does not free. Runs that earlier releases published have no completion, and only `cluster restore` guards those.

**Test.** `test_cancel_tells_a_published_run_from_one_that_died_just_before`, and `test_a_published_run_stays_though_its_catalog_went_back_with_no_new_epoch`.
