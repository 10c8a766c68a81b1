# kn11: a worker could not be replaced without the catalog

**Who found it.** It was a stated limit, which an outside test then reproduced.

**How it showed.** For 90 s nothing was answered, not even `/healthz`, with every store up.

**Cause.** A worker opened the run by its ID. After a restore, that ID could also have named another run.

**Fix.** It is given the run's record and generation, and counts on the hold of the server's process. If nobody can load, a worker answers 503.

**Cost.** None.

**Test.** `test_a_worker_is_replaced_and_takes_stock_lists_without_the_catalog`.
