# jc7: attributes that kept changing were never read again

**Who found it.** An outside test of the clients.

**How it showed.** A sale that had ended was offered two minutes later.

**Cause.** A version was read only once two looks had seen it.

**Fix.** A table with a log is read at once. Any other is after five seconds, unless a local program has its newest file open for writing.

**Cost.** A write of many parts that takes longer is served in part meanwhile, unless it has a sign of being unfinished.

**Test.** `test_a_table_that_has_changed_at_every_look_is_still_read`.
