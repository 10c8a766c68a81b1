# l10: one lost blob ended the scores

**Who found it.** A tester of the core suspected it, and a developer reproduced it.

**How it showed.** With every copy of last night's `unseen` lost, tonight had no recall, and nor had any night until a fresh one. So no night could be held for a loss of recall.

**The cause.** Without the record, any pair may have been trained on. That was handed on as a threshold of 0, and a threshold never rises.

**The fix.** The manifest repeats the threshold and the exceptions, as `spare_unseen`. If there are over 1,000 exceptions it keeps the lowest, and its threshold is the next one. So it allows fewer pairs, and never one that was trained on.
If the manifest is lost too, the night is fresh anyway.

**The test.** `test_scores_go_on_and_leak_nothing_when_the_record_of_unseen_pairs_is_lost`.

**The cost.** Up to 20 kB more in a manifest, and in its outline. After such a loss the sample may stay smaller, and with too few edges the check is still off. A run of 0.3 has no spare.

**Open.** If the run that loses its record was made by 0.3, the scores still end until a fresh run, as `holdout.note` says. The exceptions may come from any night since the last fresh one, and are kept nowhere else.
Assuming that there are none would score pairs that were trained on, and a fresh run that nobody asked for would leave the old space. So no fix is possible.
`test_scores_go_on_when_a_run_of_0_3_loses_its_record_of_unseen_pairs` is expected to fail.

**Since then,** [reserved pairs](../reserved-pairs.md) have replaced the record, and closed what was open here.
