# re8: only ten of the seeds in no group were named

**Who found it.** An outside test of the readers.

**How it showed.** `groups --seeds` named 10 of 20.

**Cause.** The message was cut short.

**Fix.** It has them all.

**Cost.** None.

**Test.** `test_the_command_names_every_seed_that_is_in_no_group`.
