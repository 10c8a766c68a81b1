# us8: on Dask, a job that waited for its input blocked the home

**Who found it.** An outside test on Dask.

**How it showed.** A refresh behind it had not begun after 150 s.

**Cause.** A command takes the turn before its snapshot, so that the workers load meanwhile, and kept it however long that took.

**Fix.** It gives the turn up after 20 s if another command asks for it, as in hi2.

**Cost.** None.

**Test.** `test_a_job_on_dask_leaves_the_turn_to_others_while_it_waits_for_its_input`.
