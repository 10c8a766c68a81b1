# re7: a stock list that was often replaced was never read

**Who found it.** An outside test of the server.

**How it showed.** It was renamed into place every two seconds. After a minute the old list was in use, and the metric was one second old.

**Cause.** We waited for the name to settle, and the metric moved whenever nothing had raised an error.

**Fix.** The watcher opens the file and waits for that file to settle, whatever happens to its name. The metric is the oldest time at which a served part was seen to be the newest. A file that never settles is logged.

**Cost.** The file is held in memory while it is read.

**Test.** `test_a_stock_list_that_is_replaced_faster_than_it_settles_is_read`, `test_a_stock_list_that_never_settles_is_not_called_up_to_date`.
