# A log that lost its oldest day became current (kn4)

**Found by** an outside test of the known limits.

**How it showed.** The edges fell from 36,000 to 24,000, and the lost rows were six days old, under `--window 90d`.

**The cause.** Any table's oldest day could expire, whatever the window.

**The fix.** A row that a stated window still covers has not expired. A table with a `since` of its own goes by that.

**The cost.** A lake that keeps less than `--window` asks for is compared whole, so it may be held when its oldest day goes. Stating the true window settles that.

**The test** is `test_a_lost_day_has_not_expired_unless_the_window_has_passed_it`.
