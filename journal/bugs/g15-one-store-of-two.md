# g15: with two workers, one paused store stalled the run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** No task could write its scratch, until that worker was killed.

**Cause.** Two copies were demanded whenever two stores were listed, and only a dead store was restarted.

**Fix.** Where there are only two machines, one copy of scratch is enough. A guest's store that stays paused for 10 s is replaced.

**Test.** `test_scratch_goes_on_with_one_copy_when_one_of_two_stores_can_take_none`, `test_a_store_that_stays_paused_is_replaced`.

**Cost.** On two machines, the loss of the healthy one then repeats more work.

**Dead links.** With packets dropped between the only two workers, each put still waited a minute for its second copy, and the first task had not ended after 200 s. A put now goes on once that copy is late, and skips a store that is known to be silent. A task may then need scratch from both, so the first that cannot reach the other's has that worker left out for ten minutes (`driver/dead_link.py`), and its scratch is made again. The driver, whose links to most workers could be dead too, now uses relays as the workers do. With real firewall rules both runs published, with one digest, in 49 s and 14 s. The tests are `tests/driver/test_dead_link.py`, `test_scratch_does_not_wait_for_the_second_of_two_stores_if_that_is_silent` and `test_the_driver_reaches_stores_through_another_if_its_own_links_are_dead`. A link that heals at once costs one of two workers for those ten minutes.
