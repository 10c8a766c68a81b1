# re6: an unreadable run froze the stock list

**Who found it.** An outside test of the server.

**How it showed.** All 20 sold-out products were still offered after 45 s.

**Cause.** A new list was paired only with the newest run.

**Fix.** New lists go to the run that is served while the next is prepared. Each list and the run have a watcher of their own.

**Cost.** A list that changes while a run loads is loaded for both runs.

**Test.** `test_a_run_with_a_lost_blob_is_not_served_and_holds_up_no_stock_list`, `test_a_look_at_the_home_that_hangs_holds_up_no_stock_list_and_shows_in_the_metric`.
