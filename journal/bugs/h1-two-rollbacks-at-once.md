# h1: a plain rollback that overlapped another brought a rejected run back

**Who found it.** The tester who held recorded histories against the list of promises.

**How it showed.** With n0 to n3 published, `rollback n1` and a plain `rollback` were given together. Both exited 0, and readers got n2, in 23 of 30 trials.

**The cause.** The command chose its target once. When its commit lost a race it tried the same target again, as if that had been named.

**The fix.** The commit expects the revision of the current run's pointer from before the choice. If that has moved, the choice is made again.

**The test.** `test_a_plain_rollback_that_another_overtakes_goes_one_back_from_there`.

**The cost.** None. Two plain rollbacks at once now go two back, as they do in turn.

**Found later,** by two testers, from the code. After a lost answer, any change of the target's record counted as the rollback's own. Now the pointer must have moved too
(`test_a_rollback_that_was_lost_does_not_take_another_change_of_its_run_for_its_own`). If others have changed both in that moment, it was still taken for done, until [l8](l8-a-lost-rollback-took-anothers-for-its-own.md).
