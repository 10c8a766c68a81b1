# A weight under 1e-45 removed its edge

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With every weight 1e-50, each degree was 0 and each vector random, and the run exited 0.

**Cause.** `parse` cast the weights to float32 before it dropped those of zero.

**Fix.** Zero is tested on the float64. A weight under the least normal float32 is raised by whole octaves, which travel beside it as its *lift*.
Tempering takes them off its logarithm, and literal weights are raised together. Clamping would have kept the edges but lost their ratios.

**Test.** `test_weights_too_small_for_a_float32_keep_their_edges_and_their_ratios`: weights divided by up to 2^1000 give the same bits.

**Cost.** Eight more bytes an edge for a moment in `parse`, and a column of scratch that is empty unless a split has such a weight.
