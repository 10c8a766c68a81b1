# la7: a repeat stretched the deadline

**Who found it.** An outside test of the order of runs.

**How it showed.** A repeat while the coordinators were down gave a deadline of 60 s about 100.

**Cause.** The repeat timed the run anew, from the seconds that leaders had counted.

**Fix.** A running run that is not overdue keeps its timing.

**Cost.** None.

**Test.** `test_a_repeat_gives_a_running_run_no_more_time`.
