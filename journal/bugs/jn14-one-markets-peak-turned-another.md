# jn14: one market's peak turned another's vectors

**Who found it.** An outside test of continued nights.

**How it showed.** A market with just the same rows was rotated as one, to a cosine of 0.87.

**Cause.** The last rotation was fitted evenly to all returning nodes, most of which had been trained anew.

**Fix.** The less a node has moved, the more it weighs in that fit.

**Cost.** None.

**Test.** `test_one_markets_peak_does_not_turn_another`.
