# l8: a lost rollback took another's for its own

**Who found it.** Two testers, from the code of [h1](h1-two-rollbacks-at-once.md).

**How it showed.** A plain rollback's request was lost, and another rollback came meanwhile. Both succeeded, but readers went only one night back.

**The cause.** The first took the changes of the pointer and of its target's record as proof of its own commit.

**The fix.** Each rollback's commit writes a token of its own, under the pointer's old revision. After a lost answer it looks for that.

**The test.** `test_a_rollback_that_was_lost_does_not_take_another_rollback_for_its_own`.

**The cost.** One small key stays for each rollback.
