# n4: a refresh that moved the window was held every day

**Found by** a tester who attacked the recent fixes.

**How it showed.** The window began at midnight four days ago, and the first run after midnight was incremental. It was held each day for its lost baskets.

**Cause.** [c5](c5-refreshes-had-sound-nights-held.md) assumed that only a full night moves a window.

**Fix.** The census has each dated relation's oldest time, which shows whether a run moved the window. A run may lose as many nodes as the last two of its own sort did: those that moved it, the other refreshes, or the other full nights.

**Test.** `test_a_run_that_moves_the_window_is_judged_by_those_that_moved_it`.

**Cost.** The home remembers the last three runs that moved a window, too. [n7](n7-expiring-rows-had-every-night-held.md) made that three for each relation.

**A window that is not seen to move,** since it has no times or keeps a very old row, was still held every day. The lost nodes are then the only sign of a move, and they are the sign of wrong ids too.
So a refresh may lose as many as those did that had its turn on the last two days, whatever the number of runs in a day. The first two moves need a `promote`.
The cost is that two wrecked refreshes that were promoted excuse a third, if all three are evenly spaced among the last nine runs.

**Still open.** That serves up to four runs a day, since a home remembers eight runs, and a day with another number of runs puts it off for two more.
A refresh out of turn looks just like one with wrong ids, so it is held. `test_a_refresh_may_move_a_window_whose_start_does_not_show` passes with three and four runs a day, and is expected to fail with eleven.
