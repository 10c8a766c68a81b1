# lb4: a thousand tables crashed the snapshot

**Who found it.** An outside test of the limits of steps.

**How it showed.** `RecursionError`.

**Cause.** All cuts between tables tied, so each level of the recursion took off one.

**Fix.** Tables are parted in a loop. The splits are the same.

**Cost.** None.

**Test.** `test_a_graph_may_have_thousands_of_tables`.
