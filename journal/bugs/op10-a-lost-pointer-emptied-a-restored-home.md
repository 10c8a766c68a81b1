# op10: one lost pointer turned a restored home into a new one

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** After the clean-up and the loss of that file, the next night started afresh, and exited 0.

**Cause.** The clean-up deleted the pointer's only twin, and nothing looked in `restored/`. `cluster init` had a test of its own for a used home, which passed a copy of a bucket.

**Fix.** No catalog is begun while `restored/` has one. The error names the `restore` that mends it. We do not simply use it, since a restore that was killed before its switch leaves the same files. The advice now keeps the twin, and `cluster init` uses the common test.

**Cost.** After a restore to a new place is killed at its very end, `run` is refused there until it is repeated.

**Test.** `test_a_tidied_home_that_lost_its_pointer_is_not_taken_for_a_new_one`, `test_a_copy_of_a_bucket_is_not_made_a_clusters_home`.
