# A published run lost its date at the upgrade (uf7)

**Found by** an outside test of the fixes to the order of runs.

**How it showed.** Version 0.4 had published `2026-01-08T02-00`, of a graph without times. After the upgrade, the missed night of the 6th replaced it, and exited 0.

**The cause.** A record does not store the date of its ID, and [us10's fix](us10-minutes-were-read-as-a-zone.md) made the parser stricter for the runs that were already there too.

**The fix.** An ID is read as the version that made the run read it, which the record's code version tells. Accepting `-00` again would have left out `T09-05`, which was rightly 9 o'clock in New York.

**The cost.** A run that 0.4 dated wrongly, such as `T09-15`, keeps the date by which its window was cut. So later runs are held until that time has come, or until one `promote`.

**The test** is `test_a_run_keeps_the_date_that_an_earlier_version_read_in_its_id`.
