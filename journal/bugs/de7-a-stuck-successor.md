# de7: a stuck new worker kept the server on a rolled-back run

**Who found it.** An outside review of the design.

**How it showed.** A worker died and its successor was paused. Two minutes after a rollback nothing had switched, and the log was silent.

**Cause.** One thread waited for each load, with a deadline only once another worker had finished it.

**Fix.** Only workers that are serving are waited for: see [the design](../a-server-that-waits-for-nobody.md).

**Cost.** None.

**Test.** `test_a_successor_that_is_stuck_holds_up_neither_a_stock_list_nor_a_run`.
