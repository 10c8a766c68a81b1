# `status` said that a sound queued run would be held

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A run that was queued behind a fresh one was said not to follow on, and was then published.

**Cause.** It was judged before its driver had pointed it at the current run.

**Fix.** The driver and `status` now ask the same question, `promotion.is_to_continue`.

**Test.** `test_a_queued_run_that_will_continue_a_fresh_one_is_not_said_to_be_unrelated`.

**Cost.** None.

**Found later.** While the fresh run was still under way, the queued one's rows were compared with those of the run that was about to be replaced. A run that has not begun now shows no concerns while one ahead of it may become current, so a true warning comes later too (`test_a_queued_run_is_not_judged_by_a_current_one_that_is_about_to_be_replaced`).
