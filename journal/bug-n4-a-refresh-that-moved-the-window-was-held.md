# n4: a refresh that moved the window was held every day

**Found by** a tester who attacked the recent fixes.

**How it showed.** The window began at midnight four days ago, and the first run after midnight was incremental. It was held each day for its lost baskets.

**Cause.** [c5](bug-c5-refreshes-had-sound-nights-held.md) assumed that only a full night moves a window.

**Fix.** The census has each dated relation's oldest time, which shows whether a run moved the window. A run may lose as many nodes as the last two of its own sort did: those that moved it, the other refreshes, or the other full nights.

**Test.** `test_a_run_that_moves_the_window_is_judged_by_those_that_moved_it`.

**Cost.** The home remembers the last three runs that moved a window, too. [n7](bug-n7-expiring-rows-had-every-night-held.md) made that three for each relation.

**Still open.** A window is not seen to move if it has no times, or keeps a row with a very old date. Then the full night should be the run that moves it.
`test_a_refresh_may_move_a_window_whose_start_does_not_show` is expected to fail. Without times, the lost nodes are the only sign of a move, and they are the sign of wrong ids too.
The tenth oldest row would see past a few old ones, but ten times as many erasures would then pass for a move. That was not built.
