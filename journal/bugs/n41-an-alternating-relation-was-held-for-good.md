# n41: a small relation that began to alternate was held for good

**Found by** a tester of the fixes. The fix for [n25](n25-a-small-relations-wreck.md) caused it.

**How it showed.** A few clerks began to work in two shifts. Eight sound nights were held, and then every other one if a log had ever been purged.

**Cause.** No night on which the relation returned counted as usual, so an old night that is never forgotten set the limit.

**Fix.** A relation that has returned more than once simply recurs, and is judged as before n25.

**Test.** `test_a_small_relation_that_goes_on_alternating_is_not_judged_by_a_night_from_before`.

**Cost.** After a small relation's wreck has been promoted twice among the remembered nights, a third may pass.
