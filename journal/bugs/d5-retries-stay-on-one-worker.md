# Every retry went to the one worker that was still cut off

**Who found it.** The outside review of 3bd8dba.

**How it showed.** After a short outage of the stores, one task was tried 17 times on the one worker that could not reach them, while three others were idle.

**Cause.** Once a task had failed everywhere, the first of the least busy machines was always chosen. It got no strike, since no other had the chance to succeed.

**Fix.** The retry goes to the machine on which the task failed longest ago (`Machines.next_in_turn`), whatever strikes it has.

**Test.** `test_after_an_outage_the_retries_do_not_stay_on_the_one_worker_that_is_still_cut_off`.

**Cost.** Such a retry may queue behind a busy machine's task.
