# n36: after a short Friday, wrong ids in a Monday refresh became current

**Who found it.** A tester of the fixes. The fix for [n26](n26-a-weekend-put-refreshes-out-of-turn.md) caused it.

**How it showed.** The first of each day's three refreshes moved a window without times, and Friday's third was missed. Monday's second had mostly wrong ids, and exited 0.

**The cause.** With the weekend allowed for, Friday's first to Monday's second passed for a day. So the wreck was compared with the runs that moved the window.

**The fix.** That of n26 is undone, since a held night is the lesser harm.

**The test.** `test_a_run_that_is_missed_before_a_weekend_gives_no_wreck_the_turn_that_moves_a_window`.

**The cost.** n26 is open again.
