# A night with 45% of its product ids permuted became current

**Who found it.** The outside review of 3bd8dba.

**How it showed.** 45% of the products had a cosine under 0.5 with last night, and the run exited 0. So did one with 30%.

**Cause.** Only a type's mean drift was tested, and it was .42.

**Fix.** Of the sampled nodes that had five edges or more last night, we count those whose cosine is under 0.5. A night is held above a quarter of
`max_drift`, which is 12.5%.
We first asked for five edges on both nights. That missed 45% on a month of Amazon Beauty, where a permuted id usually gets few edges.

**Test.** `tests/pipeline/test_wrecked_nights.py`, the wreck "three tenths of the targets permuted".

**Cost.** `RunFacts` has `moved`. A permutation of under an eighth of a type still passes, and so does one that the sample meets ten times or fewer.
[The sound nights](../holds-on-sound-nights.md) show what it holds that it should not.

**Small wrecks.** A night with 8% of the products permuted still passed, and up to 6% of a type's nodes move as far on sound nights. [The imprints](r8-replaced-ids-were-published.md) hold it, and one with 4%
(`test_a_night_in_which_only_some_ids_are_wrong_is_held`).
