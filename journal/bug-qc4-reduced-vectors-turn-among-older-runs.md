# qc4: reduced vectors turn after a rollback among runs of 0.4 (open)

**Who found it.** An outside test of the operator's tools.

**How it showed.** Version 0.4 made a and b, and c continued b. After `rollback a`, d continued a. From c to d a node's mean cosine was .988, and .755 in 32 dimensions.

**Cause.** A run of 0.4 has no axes, so each is fitted its own, and c and d took theirs from different runs.

**Fix.** None was built. Fitting to the oldest run that is kept would change with retention. One set of axes for the whole home needs a new record in the catalog, and the axes that 0.5.0 gave each older run must not change.
`--changed-since` does refuse to join the two.

**Cost.** None.

**Test.** `test_the_projection_outlasts_a_rollback_among_runs_that_have_none_of_their_own`, an expected failure.
