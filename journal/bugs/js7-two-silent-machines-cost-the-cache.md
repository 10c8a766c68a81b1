# js7: two silent machines made a night read all its input

**Who found it.** An outside test of the limits.

**How it showed.** The two machines with one part of the cache were paused for 20 s. The night read five splits in place of one.

**Cause.** The driver gave the cache up after one missed ping.

**Fix.** A part that is only away is waited for 30 s. One that is gone is not. The night still gives up the whole cache then, and not just that part.

**Cost.** If both machines stay away, the night is 30 s later.

**Test.** `test_a_night_waits_a_while_for_a_cache_that_is_away_and_not_for_one_that_is_gone`.
