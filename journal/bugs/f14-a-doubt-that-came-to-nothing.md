# f14: a doubt that came to nothing gave a false warning

**Who found it.** A tester who tried to break the fix of [f10](f10-a-crash-forgot-the-doubt.md). No release had it.

**How it showed.** A member was resumed from a backup without the third, and killed at once. The third returned, and went on with the second, with every commit. When the first joined them, `cluster status` warned that the catalog had gone on without the third's disk.

**The cause.** The file `doubt` outlived the copy that it was about.

**The fix.** A member that joins a running catalog forgets its doubt if all whom it passed over vote there. With five members one of them may still be away, and then the doubt is told as before.

**The test.** `test_an_old_copy_that_never_had_a_quorum_has_passed_over_nobody`.

**The cost.** None.
