# K21: a night waited for room that the caches had

**Who found it.** A reading of the project's own records.

**How it showed.** In a rehearsal of the full size, a continued night filled the disks.

**Cause.** Only `low_disk` gave a cache up, and it had to be set beforehand. It also left a cache that a refresh had handed on.

**Fix.** A run that is found waiting for room three times, 10 s apart, frees the last run's cache and keeps none of its own.

**Cost.** The next run reads all its input. This has not run at the full size.

**Test.** `test_the_caches_give_way_to_a_run_that_waits_for_room`.
