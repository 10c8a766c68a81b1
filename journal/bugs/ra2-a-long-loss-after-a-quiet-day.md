# ra2: a long loss passed after a quiet day (narrowed)

**Who found it.** An outside test of the fixes to the checks.

**How it showed.** With no stated window, a log kept its first week and lost the next four. Its Sundays had 40% of a weekday's rows, and it became current.

**Cause.** [qd3's fix](qd3-a-longer-loss-passed.md) wanted half of a usual day before the loss.

**Fix.** It takes any day that is not thin, by the quarter that the other checks use. A thinner one still looks like stragglers.

**Cost.** None was seen.

**Test.** `test_lost_days_are_held_however_few_days_are_kept_before_them`, and the expected failure `test_a_long_loss_is_held_though_its_eve_was_a_thin_day`.
