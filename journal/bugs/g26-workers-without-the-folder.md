# g26: workers that did not share the folder made a run loop or stall

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A worker without the mount was given the publishing tasks without end. If none had it, the run stalled with a false reason.

**The cause.** As g28. Its tasks seemed to succeed, and a file missing from an empty folder was taken for a driver that had ended.

**The fix.** A folder is taken for the home only if it has its stamp or, until a stamp has been seen, the home's catalog. That is checked before and after each put, and before any blob counts as missing. A process that had the home waits for it to return. One that never had it reports a mistake, so the run goes on with the other workers, or fails with that reason if all agree.

**The test.** `test_nothing_is_saved_or_lost_in_an_empty_mount_point`.

**The cost.** As g28.
