# ni14: deep or divided private groups keep an erased history

**Found by** trying other shapes on the fixes of [wd1](wd1-a-devices-sessions-handed-a-history-back.md) and [wd7](wd7-a-refresh-missed-private-nodes-two-hops-away.md).

**How it shows.** 80 people lose their two purchases, in one process with four partitions. This is how far they lean to the erased community.

| Each keeps | Before | A refresh | A night | A fresh run |
|---|---|---|---|---|
| A device, whose 40 sessions each have a page | .441 | .109 | .136 | -.004 |
| 40 sessions on four devices | .237 | .041 | .033 | .001 |

**Cause.** The first group has too many arcs to count as an echo. The second counts only where the cut has left it whole, since a partition cannot follow another's arcs.

**What is left to try.** The limit can be raised, but real rings and hierarchies that hang on one node would then collapse whenever it changes, so such a group should be trained anew instead.
The second needs components across partitions. Neither was built.
[Five designs](ni13-the-graph-hands-a-trace-back.md) that need not know the shape were measured. Four leave a trace, and the fifth breaks the floors of steadiness.

**Test.** `test_no_private_group_hands_the_old_vector_back`, which is expected to fail.

**Since mended** by [a night that forgets](../a-night-that-forgets.md).
