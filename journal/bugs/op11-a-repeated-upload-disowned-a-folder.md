# op11: a repeated upload was refused in a folder of 0.3

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** It exited 2, said that the blobs belonged to another catalog, and advised `adopt`.

**Cause.** Reading the old catalog gave the identity that it would have after the move, and only a commit moved it. That upload wrote a blob first.

**Fix.** Asking a home for its identity, as every writer of blobs does, now counts as the first write.

**Cost.** None.

**Test.** `test_the_first_write_may_be_that_of_a_blob`.
