# A rollback went back twice when a catalog member was cut off

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The member was cut off as it received the commit. `rollback` exited 1 with Tuesday current, and after its retry readers got Monday.

**Cause.** That of [the lost answer](r11-an-unanswered-rollback-went-back-twice.md), found separately.

**Fix.** The same.

**Test.** `test_a_command_whose_answer_is_lost_takes_effect_once` and `test_a_rollback_whose_answer_is_lost_does_not_undo_the_next_night`.

**Cost.** The same.
