# le3: a type that returned came with an old stock list

**Who found it.** An outside test left it as a lead. It was then reproduced within one process, not on a cluster.

**How it showed.** The list changed while the served run lacked its type. The next run had the type, and was given the list from before.

**Cause.** The unknown type ended the judgement before the list was tried on the coming run.

**Fix.** It counts as any other list that does not suit the served run. The same lead suspected a rollback while the list suits only the newer run. A real server follows it, and offers nothing until the list changes, as the docs say.

**Cost.** None.

**Test.** `test_a_type_that_returns_comes_with_the_newest_stock_list`
