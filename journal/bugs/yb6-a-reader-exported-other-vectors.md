# yb6: an open reader exported other vectors of a revived run

**Who found it.** An outside test of the operator's tools, at a16345f2.

**How it showed.** After `cluster restore`, a queued run was finished a second time, from another start. The export of a reader that had the first open differed from it in all 259 vectors.

**Cause.** An open run was known by its space, which a revived run keeps.

**Fix.** It is known by its manifest too, in exports, tables and the server. The fleet refuses such an export.

**Cost.** That reader must open the run again to export it.

**Test.** `test_a_run_that_was_finished_again_is_not_the_one_that_is_open`.
