# tb2: `compare` dropped the edges to a type that one run lacks

**Who found it.** An outside test of tables, groups and the server.

**How it showed.** A run with ebooks scored .313 against .327 for one without. Its true score was .607.

**Cause.** Only the types of both runs were read.

**Fix.** Those of either are, and a run without the targets' type misses them all.

**Cost.** None.

**Test.** `test_a_target_of_a_type_that_one_run_lacks_is_a_miss`.
