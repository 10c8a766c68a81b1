# k10: `status` did not count an attempt that failed its inspection

**Who found it.** A tester.

**How it showed.** A partition failed [its inspection](m8-no-retry-after-the-stitch.md), was tried again, and was published. `status` gave it one attempt.

**The cause.** Those attempts are in the run's spec, and `status` showed them only as part of a refusal.

**The fix.** It adds them to `attempts` and `errors`. An attempt that a round of the stitch repeats within its own task is recorded nowhere, and is still counted only if the run is refused.

**The test.** `test_damage_after_the_last_round_costs_no_bit_and_no_saved_partition`.

**The cost.** None.
