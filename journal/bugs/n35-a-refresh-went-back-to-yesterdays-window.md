# n35: a refresh with yesterday's copy of a small window became current

**Who found it.** A tester of the fixes. The fix for [n25](n25-a-small-relations-wreck.md) caused it.

**How it showed.** Each full night moved a small window without times. A refresh read yesterday's copy, lost half of the visitors, and exited 0.

**The cause.** A relation that returned was excused for its lost nodes if any remembered run had lost too many. The full nights always had.

**The fix.** That excuse is undone. It only spared a sound night a `promote`. A relation that returns still does not show what is usual.

**The test.** `test_a_refresh_may_not_go_back_to_yesterdays_copy_of_a_small_window`.

**The cost.** The sound night after a small relation's promoted wreck is held again.
If a small relation begins to alternate between two sets of nodes, its first few nights are held, since that looks like one wreck again ([n41](n41-an-alternating-relation-was-held-for-good.md)).
