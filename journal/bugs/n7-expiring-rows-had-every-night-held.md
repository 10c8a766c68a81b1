# n7: rows that expire at any hour had every full night held

**Found by** a tester who attacked the fix of [n4](n4-a-refresh-that-moved-the-window-was-held.md), which caused it.

**How it showed.** The full night moved a window of baskets. Beside it, offers expired all day. Each full night was held for its lost baskets.

**Cause.** A run had moved a window if any relation had lost its oldest row. So the refreshes had, and the night was judged by them.

**Fix.** That is known for each relation. A run that moves one may also lose as much as those did that moved it and were, like it, refreshes or full nights. So rows may expire in the same relation too.

**Test.** `test_rows_that_expire_at_any_hour_do_not_hide_which_run_moves_a_window`.

**Cost.** The home remembers three runs for each of up to eight dated relations.
