# `status` said that a sound queued run would be held

**How it showed.** A run that was queued behind a fresh one was said not to follow on, and was then published.

**Cause.** It was judged before its driver had pointed it at the current run.

**Fix.** The driver and `status` now ask the same question, `promotion.is_to_continue`.

**Test.** `test_a_queued_run_that_will_continue_a_fresh_one_is_not_said_to_be_unrelated`.

**Cost.** None.
