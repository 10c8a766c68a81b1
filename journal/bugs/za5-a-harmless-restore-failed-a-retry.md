# za5: a restore that lost nothing failed a retried run

**Who found it.** An outside test of the fixes, at d3031cf2.

**How it showed.** A run whose ID had been tried before exited 1, if a restore came during its snapshot.

**Cause.** The catalog kept only an ID's first number, so the fix of yb1 doubted any later one after a restore.

**Fix.** It keeps the last number too.

**Cost.** One small key for each such ID.

**Test.** `test_a_restore_that_kept_the_submission_keeps_its_place`.
