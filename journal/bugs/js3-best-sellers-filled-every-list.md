# js3: best sellers filled every list of a small graph

**Who found it.** An outside test of the limits of size.

**How it showed.** At 3.4 M edges, 25 best sellers took 95% of the places. Recall was .326, and .706 by plain cosines.

**Cause.** Every bias that the fit could try had either a warm logarithm or the lift, and the fit could only warm it.

**Fix.** The start is bounded by the ratio of degrees. The fit may drop the lift, and weakens the bias until it no longer loses to plain cosines.

**Cost.** See [the decision](../a-bias-bounded-by-degrees.md).

**Test.** `test_lists_do_not_lose_to_plain_cosines`, `test_a_bias_that_loses_to_plain_cosines_is_weakened_only_until_it_does_not`.
