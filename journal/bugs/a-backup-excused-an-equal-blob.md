# A backup excused a blob for being equal to a lost one

**Who found it.** An outside test of the operator's tools gave it as a lead, from the code. A unit test then showed it.

**How it showed.** A run did without a lost blob of the one before, and made an equal one. `backup` did not count that as needed, so it would have exited 0 had it been damaged.

**Cause.** What a run did without is known by its digest alone.

**Fix.** The digest excuses no blob of that run, or of a later one.

**Cost.** None.

**Test.** `test_a_lost_blob_that_a_run_did_without_does_not_excuse_its_own_equal_one`.
