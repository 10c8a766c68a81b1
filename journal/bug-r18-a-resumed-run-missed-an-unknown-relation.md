# A resumed run was published before its unknown `--relation` was noticed

**How it showed.** The first try failed early. The same command then trained, published, and exited 2.

**Cause.** The relation was checked only when the census's receipt was written.

**Fix.** A driver that resumes a run checks it too.

**Test.** `test_an_unknown_relation_is_refused_before_the_run_is_published_and_can_be_corrected`, which now repeats the mistake.

**Cost.** None.
