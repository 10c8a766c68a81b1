# o10: a run that 0.3 returned to stayed rolled back

**Found by** a tester of the operator's tools.

**How it showed.** During an upgrade, this version rolled a run back, and a command of 0.3 returned to it. It was current, but repeating its command exited with 3 and exported nothing.

**Cause.** Version 0.3 does not know of `rolled_back`, so it does not clear it.

**Fix.** A run that is among those which readers were given is cleared when its command is repeated. A cluster's leader also clears the current run, with each clean-up.

**Test.** `test_a_run_that_an_earlier_version_returned_to_is_usable_again`, `test_a_leader_clears_the_current_run_if_an_earlier_version_returned_to_it`.

**Cost.** A few more reads of the catalog in each clean-up. Until then `status` still calls the run rolled back.
