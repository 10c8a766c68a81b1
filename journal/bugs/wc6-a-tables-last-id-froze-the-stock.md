# wc6: a table that ended in `GC:50` froze the stock

**Who found it.** An outside test of the fixes to stock lists.

**How it showed.** Sold-out products were still offered.

**Cause.** The rule for failed writers was applied to Parquet and to tables of several columns, whose rows are no messages.

**Fix.** It is for files of lines alone.

**Cost.** None.

**Test.** `test_the_server_ignores_a_word_among_integer_ids`.
