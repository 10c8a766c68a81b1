# n37: a log's growth held the end of a flood, and a window beside it hid its loss

**Who found it.** A tester of the fixes. The fix for [n33](n33-growth-passed-for-a-flood.md) caused the first, and had left the second.

**How it showed.** Beside a log that grew, a sound night was held if it ended a flood that had come by small steps: in a table without times, of doubled rows, or in a window that keeps a very old row.
And if any other relation had a dated window, the log could lose 28% of its rows and become current.

**The cause.** The whole graph's rows and windows decided whether it had only grown, and the answer then held for every relation.

**The fix.** Each dated relation is judged by itself. Its loss is held only if last night still had the rows of the oldest remembered night, and tonight lacks over a tenth of them. Its sample of rows shows both.

**The tests.** `test_a_flood_that_came_by_small_steps_may_end_beside_a_log_that_grows` and `test_a_window_beside_a_log_that_grows_excuses_no_loss_in_that_log`.

**The cost.** That of n33, now also beside another window. A relation without times, or one that loses over about a tenth of its rows in a week anyway, is judged as before n33.

**Found later,** by another such tester. A log that gained its ninth table had its sketch compared with the sample of the night before, and a sound night was held.
Now both sketches are compared: `test_a_log_without_a_sample_is_compared_by_its_edges_with_one_that_has_one`.

**Still open.** Over eight tables have no sample, and edges that recur outlast the loss of rows, so such a log is judged as before n33.
Before this fix that loss was held, but so was the end of doubled rows. A sample for the whole relation was not tried. `test_a_log_that_grows_may_not_lose_many_rows_though_its_edges_recur` is expected to fail with ten tables.
