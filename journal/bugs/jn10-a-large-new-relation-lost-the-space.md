# jn10: a large new relation lost the space

**Who found it.** An outside test of continued nights.

**How it showed.** Products whose edges were the same had a cosine of 0.00 with last night.

**Cause.** Most landmarks were new, and the agreement of the others was scaled down for that.

**Fix.** As for [jn9](jn9-a-peak-day-left-and-the-space-was-lost.md). The agreement counts only links whose ends have vectors.

**Cost.** See [the decision](../a-vector-moves-with-its-evidence.md).

**Test.** `test_a_large_new_relation_keeps_the_space`.
