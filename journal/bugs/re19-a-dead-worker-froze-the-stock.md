# re19: a dead worker in an outage froze the stock list

**Who found it.** An outside test of the server.

**How it showed.** With the catalog down and one of two workers dead, the other offered sold-out products after 110 s.

**Cause.** Every worker had to load an edition, even a successor that could not open the run.

**Fix.** Those of de7 and kn11.

**Cost.** None.

**Test.** `test_a_successor_that_is_stuck_holds_up_neither_a_stock_list_nor_a_run`, `test_a_worker_is_replaced_and_takes_stock_lists_without_the_catalog`.
