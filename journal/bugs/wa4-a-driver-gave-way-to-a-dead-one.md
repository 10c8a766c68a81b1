# wa4: a retried driver gave way to its dead predecessor

**Who found it.** An outside test of the fixes to drivers.

**How it showed.** After a drain of all workers, it lost its turn and what it had parked.

**Cause.** The fix of hi2 took the name of any distant command for a sign of life.

**Fix.** A waiting command must ask for that very turn.

**Cost.** One commit for each turn that a command waits through.

**Test.** `test_a_job_on_dask_leaves_the_turn_to_others_while_it_waits_for_its_input`.
