# A cut-off leader sent a run back to its first step

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** Three machines held every role, and the leader's connections to the other two stores were reset. Within a second a run with saved partitions was parsing its input again, which broke the outside check's `one_fault_redoes_no_run` (seed 501).

**Cause.** The worker on the leader's machine could not read some scratch. The leader's audit, from the same machine, could not find it either, and it was given up. The two were one witness.

**Fix.** If some store does not answer the driver, scratch is given up only once two workers have missed it, or one has for a minute. Meanwhile the task is tried elsewhere, as before.

**Test.** `test_a_driver_that_misses_stores_takes_no_single_workers_word_that_scratch_is_lost`.

**Cost.** Where two stores really are down, the remaking begins one failed attempt and one more audit later, or a minute later if only one worker is left.
