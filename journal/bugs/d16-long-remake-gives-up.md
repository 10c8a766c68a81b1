# Making scratch again for over an hour failed the run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A resumed run had to make all its scratch again. It finished tasks all the while, said that it was waiting for storage, and gave up after the hour. Each repeat began anew.

**Cause.** Only a task's first result counted as progress, and the task that had missed its input was still reported as an obstacle once it was withdrawn.

**Fix.** A repeated result counts too, up to three times for each task between two receipts, so a blob that is lost each time that it is made still ends the run. A withdrawn task is no obstacle.

**Test.** `test_making_lost_scratch_again_is_progress_however_long_it_takes`.

**Cost.** A run that goes in such a circle fails three rounds later.

**A twin.** Once the retry of a failed task had run for an hour, the shortest wait for the catalog failed the run, as if that wait had lasted the hour. The driver's own waits now have their own clock
(`test_a_short_wait_of_the_drivers_own_does_not_fail_a_run_whose_retry_is_long`).
