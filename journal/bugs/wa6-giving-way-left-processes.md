# wa6: a command that gave way left its processes on the workers

**Who found it.** An outside test of the fixes to drivers.

**How it showed.** Six stayed on each, after both commands had ended.

**Cause.** It released its lease first, and an engine without one changes nothing.

**Fix.** It closes the engine first.

**Cost.** None.

**Test.** `test_a_job_on_dask_leaves_the_turn_to_others_while_it_waits_for_its_input`.
