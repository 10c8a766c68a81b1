# kn8: a drain of all workers repeated finished tasks

**Who found it.** A reading of the project's own records, then shown on real processes.

**How it showed.** 26 tasks ran again.

**Cause.** The workers were released with the last copies if no new one came in 20 s.

**Fix.** The driver parks those copies in the home, and puts them back before it takes any blob for lost. Keeping the workers longer would not do, since their successors may start only once they have left.

**Cost.** The bytes pass through the driver, so at the full size a short notice saves only a part. A driver that loses its turn forgets what it has parked.

**Test.** `test_no_task_is_repeated_if_all_workers_leave_before_others_come`.
