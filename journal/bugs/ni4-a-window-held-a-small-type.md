# A window held sound nights for a small type (ni4)

**Found by** an outside test of many nights and refreshes.

**How it showed.** Twelve daily deals left a window of 900,000 views, and the night was held for losing them.

**The cause.** Nodes were sampled at a rate that fell with the relation's rows, and a sample of a few, or none, was taken as exact.

**The fix.** Each type of each relation also gives its 1,024 lowest hashes, so a small one is counted whole. A larger one is allowed three standard errors. Every split sends its own to one task, so beyond a billion rows the number falls, to 64 at the least.

**The cost.** One more pass over each split's rows for each dated relation. By arithmetic, 10,000 splits with ten pairs of relation and type send that task about 150 MB more.

**The test** is `test_a_small_type_of_a_large_relation_may_leave_with_its_window`.
