# us3: every run left zombies in a Dask worker's container

**Who found it.** An outside test on Dask.

**How it showed.** Eight more after each run, where the worker was process 1.

**Cause.** The store was killed together with its forks, which process 1 inherited and never collected.

**Fix.** For the moment of the kill, our process adopts orphans, and collects the whole group. Merely waiting for the group would not do under a nanny, which is then process 1.

**Cost.** A store that dies by itself still leaves its forks to process 1.

**Test.** `test_a_run_leaves_no_zombie_in_a_workers_container`.
