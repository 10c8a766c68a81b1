# r8b: a halved night was said to have wrong ids

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** In a recorded history (seed 5), a night with half its edges was rightly held. But a seventh reason said that all the products had the edges of other ids, which was false. The reasons then filled the 900 characters that the recorder keeps of a command's output, so it never saw `held run`, and `exit_codes_tell_the_truth` broke.

**Cause.** The allowance for [imprints](r8-replaced-ids-were-published.md) that match by chance is reckoned from tonight's edges. Last night's were twice as many, and gave more chances. And the command printed its reasons after the outcome.

**Fix.** The imprints of a relation that has lost over a quarter of its edges are not judged. The reasons come first, and then the outcome and the remedy.

**Test.** `test_a_relation_that_has_shrunk_is_not_said_to_have_wrong_ids`, and `test_a_held_run_gives_its_reasons_before_its_outcome_so_that_the_end_of_a_log_has_that`.

**Cost.** With `max_shrink` over 0.25, a few wrong ids go unnoticed on a night that also shrinks that much.
