# jg7: one wrong clock made `keep` delete yesterday's output from then on

**Who found it.** An outside test of the guards.

**How it showed.** A night whose clock was a year ahead stayed among the latest.

**Cause.** Outputs were ordered by the wall clock of their submission.

**Fix.** A new record gets an order above all others, or just below those of later nights if it comes late.

**Cost.** None.

**Test.** `test_a_night_with_a_wrong_clock_takes_no_later_ones_place`, `test_an_old_nights_late_output_takes_no_later_ones_place`.
