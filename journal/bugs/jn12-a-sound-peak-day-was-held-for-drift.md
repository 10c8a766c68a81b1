# jn12: a sound peak day was held for drift

**Who found it.** An outside test of continued nights.

**How it showed.** With one landmark in 200 nodes, six times the usual sales left the products a cosine of 0.52.

**Cause.** Nearly every degree grew by an eighth, so nearly every node was wiped, and the few landmarks kept only the coarse structure.

**Fix.** A changed node starts among its neighbours' old vectors, whether or not those have changed too.

**Cost.** See [the decision](../a-vector-moves-with-its-evidence.md).

**Test.** `test_a_peak_day_keeps_the_space`.
