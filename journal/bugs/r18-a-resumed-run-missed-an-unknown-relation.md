# A resumed run was published before its unknown `--relation` was noticed

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The first try failed early. The same command then trained, published, and exited 2.

**Cause.** The relation was checked only when the census's receipt was written.

**Fix.** A driver that resumes a run checks it too.

**Test.** `test_an_unknown_relation_is_refused_before_the_run_is_published_and_can_be_corrected`, which now repeats the mistake.

**Cost.** None.

**Found later.** Whoever rejoined a run that was past its census could still give it such an export, in place of a sound one. The client now checks that itself (`test_a_run_under_way_cannot_be_given_an_export_of_a_relation_that_it_lacks`).
