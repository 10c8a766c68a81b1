# A task that looped blocked every later run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A task looped on every machine in a run with no deadline. Nothing ended it, so the next night never began.

**Cause.** A task that uses a processor is never taken for hung, and `status` only named it.

**Fix.** The run fails, and stays resumable, once two attempts (or one, where there is one machine) have each run for an hour and for 50 times the longest finished task of the step. While under half of the step has finished, the limit is twice all the run's work so far, or in a stage that trains 100 times that work times the effort. No limit is under an hour or over a day. These ratios were chosen by reasoning. An attempt that no second machine joins gets two days. Time in which the driver was paused does not count.

**Test.** `test_a_task_that_loops_fails_the_run`, `test_a_lone_task_is_measured_against_the_work_before_it`, and for the other side `test_a_task_is_not_taken_to_loop_because_everything_was_paused_or_its_step_is_slow`.

**Cost.** A sound task that needs more than a day now fails its run, and needs more partitions.
