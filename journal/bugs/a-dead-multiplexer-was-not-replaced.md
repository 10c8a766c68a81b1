# A multiplexer that died during a read was not replaced for half a minute

**Who found it.** `test_a_night_has_the_same_bits_through_multiplexers_and_if_one_is_killed`, on a busy machine.

**How it showed.** The night ended with the right bits, but with no second multiplexer.

**Cause.** By reading: a task whose read had failed did without one for 30 s, and only a task's call starts the next. The test passed if the kill fell between two reads, or the night was slow.

**Fix.** The task calls once more, and does without only if that fails too, or after a hang.

**Cost.** None.

**Test.** That test.
