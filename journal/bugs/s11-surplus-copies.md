# s11: surplus copies were never removed

**Who found it.** The outside review of 3bd8dba.

**How it showed.** After three stores had been paused in turn, every blob had three copies, which `plan` does not allow for.

**The cause.** The repair only added.

**The fix.** After each scrub the leader removes the least preferred copy of each blob that has more than two that hash well. That is a new way to delete, so here is why a deposed or paused leader can do no harm with it:

1. The leader takes a warrant from the store. The store deletes only within 10 s of giving it, by its own clock, and forgets its warrants when it restarts.
2. It then checks in the catalog that it still leads, and that it has led for 20 s. So every warrant that an earlier leader could use has expired. Its own scrubs are 30 s apart, and each takes one copy of a blob at most.
3. It then asks the other stores again, and names only the blobs that two of them have.

So when a copy goes, two others were there less than 10 s before, and no other trim can take either.

That first assumed that a store which hangs between its check and its `unlink` is silent. But one thread can hang on a disk while the others answer audits: the copy was counted for an upload, and then went, which left one. So the store now moves the copy aside, looks at the warrant again, and puts the copy back if that has expired.

**The test.** `test_a_third_copy_is_removed_only_while_two_others_are_sound`, `test_a_trim_that_comes_late_removes_nothing`, `test_a_leader_trims_only_once_its_predecessors_warrants_have_expired`, `test_a_removal_that_hangs_on_the_disk_takes_no_copy_that_has_since_been_counted`.

**The cost.** One more audit with each scrub, and two new routes, which an older store refuses. On a busy cluster a surplus may stay for four hours.
