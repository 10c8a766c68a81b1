# A retry got only the rest of a deadline that had passed (wc16)

**Found by** an outside test of the fixes to exports and deadlines.

**How it showed.** A cluster lost power 58 s into a deadline of 60 s, and the command exited 1. A retry that was waiting as the cluster returned failed within seconds.

**The cause.** It came before any leader had failed the run, so it joined the run with the time already counted.

**The fix.** A repeat that comes after the deadline, by the clients' clocks, sets the count to zero in the same commit. A clock that is ahead can thus give a repeated run more time, but never less.

**The test** is `test_a_repeat_after_the_deadline_has_the_whole_time_though_no_leader_saw_it_pass`.
