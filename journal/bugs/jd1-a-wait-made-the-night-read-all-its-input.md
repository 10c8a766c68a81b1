# jd1: a wait for another blob made the night read all its input

**Who found it.** A review of the design, then shown on real processes.

**How it showed.** The driver had freed last night's cache. A blob of the previous run was then away for a minute, and the night began again from all its input.

**Cause.** The cache's index could not be read any more, and that counted as a loss whichever blob the task had missed.

**Fix.** The cache is given up only for a blob of it that a task has missed.

**Cost.** None.

**Test.** `test_a_freed_cache_is_given_up_only_if_a_task_misses_it`.
