# k17b: a pair that the same night trained on was scored among its newest edges

**Who found it.** A reader of the fix of [k17](k17-an-old-pair-in-another-relation.md) suspected it, and a developer reproduced it.

**How it showed.** 30,000 purchases of pure noise had a second score of .02. Beside a table of the same edges in reverse, with no times, it was .63 on a fresh night and .35 on a continued one.
With an older view of each of the newest purchases it was 1.

**The cause.** Only a pair's newest rows are held out. A test edge was dropped if the pair had another row in the same relation, or was in last night's record. A fresh night has no record, and a continued one may bring both rows at once.

**The fix.** Each split lists the pairs of the drawn nodes that have any row which is not held out, as the record does. Their newest edges are neither scored nor fitted on. All of those cases now score no edge, and the plain table scores as before.

**The test.** `test_a_pair_that_tonight_trains_on_in_another_relation_is_not_among_the_newest`, in `tests/pipeline/test_time.py`.

**The cost.** One more pass over a split's edges, and scratch of at most about half of the record's size. A purchase of what was viewed earlier no longer counts for the second score on a fresh night either,
so the half-life may differ, and with it the bias. A graph in which every edge has an undated twin has no second score. The code version is 75. The vectors are the same.
