# jo3: a copy of a home deleted the original's outputs

**Who found it.** An outside test of the operator's tools.

**How it showed.** A backup was restored on a second machine at the same path. Its `keep` deleted the original's outputs, even the current one.

**Cause.** An output's owner was the home's path.

**Fix.** The owner is a hash of the path, of a random file `owner/mark`, and of when that file came to be there, which no copy keeps. See [owners](../owners-of-outputs.md).

**Cost.** `keep` no longer deletes what 0.6 wrote in a folder or a bucket, nor what a home wrote before it was restored into an empty place. It names them.

**Test.** `test_a_copy_at_the_same_path_deletes_nothing_of_the_originals_and_says_so`.
