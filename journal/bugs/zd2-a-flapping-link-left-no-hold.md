# zd2: a reader on a flapping link still opened with no hold

**Who found it.** An outside test of the fixes to stores and holds.

**How it showed.** Its link failed as it took its hold, was back for the last look, and failed again 3 s later. Retention deleted its run.

**Cause.** The fix of yc1 took one answered read for proof that only writes fail.

**Fix.** It tries the hold again first. A link that twice passes only reads still counts as a catalog that takes no writes.

**Cost.** `open` waits twice as long for such a catalog.

**Test.** `test_a_reader_whose_link_returns_as_it_opens_takes_its_hold`.
