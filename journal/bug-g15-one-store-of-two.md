# g15: with two workers, one paused store stalled the run

**How it showed.** No task could write its scratch, until that worker was killed.

**Cause.** Two copies were demanded whenever two stores were listed, and only a dead store was restarted.

**Fix.** Where there are only two machines, one copy of scratch is enough. A guest's store that stays paused for 10 s is replaced.

**Still open:** a dead link between the only two workers, since each then keeps scratch that the other cannot read, and dead links from the driver to most workers, since it has no relays. Neither was attempted.

**Test.** `test_scratch_goes_on_with_one_copy_when_one_of_two_stores_can_take_none`, `test_a_store_that_stays_paused_is_replaced`.

**Cost.** On two machines, the loss of the healthy one then repeats more work.
