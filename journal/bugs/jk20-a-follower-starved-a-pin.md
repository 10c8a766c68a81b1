# jk20: a follower starved a distant operator's `pin`

**Who found it.** An outside test of the connectors.

**How it showed.** It had not ended after 150 s and 150 steps.

**Cause.** Each try expected the line of steps as it had read it, and a step always came first.

**Fix.** After one lost try, a rollback writes a key that every step expects to be absent. That commit expects nothing, and the key goes with its lease.

**Cost.** If the command is killed just then, steps stop for up to a minute.

**Test.** `test_a_follower_that_always_comes_first_does_not_starve_a_pin`.
