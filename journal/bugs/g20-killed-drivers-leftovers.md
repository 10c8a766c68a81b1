# g20: a killed driver's leftovers stayed

**Who found it.** The outside review of 3bd8dba.

**How it showed.** After a kill just past publication, repeating the command cleared nothing. Once Ray had restarted, the scratch stayed on its nodes for good.

**Cause.** The repeat saw no work, and a folder's name has the node's ID in it.

**Fix.** A repeat takes a turn if the run's snapshot is still there and nobody else leads. A store that removes its scratch also removes this home's other folders beside it, unless a live store has locked them.

**Test.** `test_repeating_the_command_clears_what_a_driver_that_died_after_publishing_left`, `test_the_scratch_of_a_worker_that_has_gone_is_removed_with_the_others`.

**Cost.** One listing when a command finds its run ended. A machine that never works for this home again keeps its scratch.
