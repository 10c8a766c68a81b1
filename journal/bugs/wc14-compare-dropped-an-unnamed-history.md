# wc14: `compare` dropped a history that named no relation

**Who found it.** An outside test of the fixes to `compare`.

**How it showed.** Old purchases counted as hits.

**Cause.** The fix of vb5 refused an unnamed relation only among the later edges.

**Fix.** It is refused among the earlier edges of the same types too.

**Cost.** None.

**Test.** `test_a_table_must_name_its_relation_if_the_runs_would_assume_different_ones`.
