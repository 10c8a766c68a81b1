# tc2: a catalog from the middle of a run deleted that run's published vectors

**Who found it.** An outside test of the operator's tools.

**How it showed.** A backup from mid-run was restored, the revived run was cancelled, and the restore was undone. The current run was lost.

**Cause.** `cancel` and retention emptied every space of a record that said that it was unfinished.

**Fix.** After `cluster restore`, an unfinished run with a manifest on the stores is [preserved](../what-a-restored-catalog-keeps.md). The first try knew that space only by the name that the tests' pipeline gives it, so its test passed while a real cluster still lost the run.

**Cost.** That run keeps its room until `adopt --delete-unknown`.

**Test.** `test_the_real_pipelines_manifest_shows_that_a_run_went_on`, which takes the name from the real plan.
