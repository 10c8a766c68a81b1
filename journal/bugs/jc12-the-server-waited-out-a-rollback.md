# jc12: the server waited out a return to a later night

**Who found it.** An outside test of the clients.

**How it showed.** It stayed on a bad step for minutes.

**Cause.** It waited for a time to be reached, and knew a rollback only by the nights' order.

**Fix.** A follower says in its sign of life from which step on it has caught up. A night that was begun before the last rollback is never waited for.

**Cost.** One commit a night. A new night is served one look later. Behind a follower of 0.6, which never says so, it is ten minutes late.

**Test.** `test_a_return_to_a_later_night_does_not_wait`, `test_a_new_night_waits_for_a_live_follower_to_catch_up_and_for_no_other`.
