# hm2: a restore that exited 2 had switched

**Who found it.** An outside test of a folder that a group shares, beside [zc1](zc1-one-rollback-locked-the-others-out.md).

**How it showed.** A member's `restore` exited 2 with "access is denied", and the later runs were gone from `runs`.

**Cause.** Only an outage while the pointers were written was reported as coming after the switch. A denial was not, and nor was any error of the later steps. The fix of zc1 removed just one source of denials.

**Fix.** Every error after the switch says that the home is restored, and exits 1.

**Cost.** None.

**Test.** `test_a_restore_that_is_denied_a_step_after_its_switch_says_that_it_has_switched`.
