# A rollback whose answer was lost went back two nights

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The commit was applied and its answer was lost. The command exited 1, and its retry rejected a sound night.

**Cause.** `OutcomeUnknownError` was let through.

**Fix.** The target is chosen once. After a lost answer, we commit again only while its record has the same revision, so at most one try takes effect.
`promote` and `cancel` are repeated.

**Test.** `test_a_command_whose_answer_is_lost_takes_effect_once` and `test_a_rollback_whose_answer_is_lost_does_not_undo_the_next_night`.

**Cost.** The command may wait ten minutes for the catalog. It then exits 1, and says to name the run in the retry.

**Found later.** A `promote` that took effect said that it had not, if the next night was published before it could ask again
(`test_a_promotion_whose_answer_is_lost_is_reported_though_the_next_night_has_followed`).
