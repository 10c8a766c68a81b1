# n21: in a window that moves, one wrecked refresh excused the next

**Who found it.** A tester of the fixes to the holds. The fix for [n17](n17-the-end-of-a-wreck-excused-the-next.md) had left it.

**How it showed.** Every run moved the window. A refresh with wrong ids was promoted, and after two full runs the same wreck became current.

**The cause.** If the window had moved, the only refresh that the home remembered said what a refresh may lose.

**The fix.** It takes two such refreshes, as it does where no window moves. One still counts if no other run has moved the window.

**The test.** `test_in_a_window_that_every_run_moves_one_wrecked_refresh_does_not_excuse_the_next`.

**The cost.** If full nights move the window a little and refreshes a lot, a second such refresh may need a `promote`, like the first.
