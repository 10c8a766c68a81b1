# wa5: parked scratch outlasted its run

**Who found it.** An outside test of the fixes to drivers.

**How it showed.** It stayed after a killed driver and `cancel`.

**Cause.** It lay with the driver's directions, which only the next driver on a scheduler frees.

**Fix.** It is a checkpoint of its run.

**Cost.** With `checkpoints = false`, nothing is parked.

**Test.** `test_cancel_frees_what_a_killed_driver_has_parked`.
