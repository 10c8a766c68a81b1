# lf9: one passing read error dropped confirmed steps

**Who found it.** An outside test of the fix of [jh1](jh1-steps-were-dropped-in-an-outage.md).

**How it showed.** A step's blob gave `EIO` for a few seconds, and `follow` gave the steps up. Their input had been archived, so readers lost those rows until the next night.

**Cause.** The audit took a file that fails to read for gone at its first look.

**Fix.** It is away until it has failed at every look for 15 minutes, as for a night.

**Cost.** A step on a sector that is really bad is made again that much later.

**Test.** `test_a_step_that_fails_to_read_is_given_up_only_after_a_long_while`.
