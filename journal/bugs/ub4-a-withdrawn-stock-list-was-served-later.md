# ub4: a withdrawn stock list was served when the next one came

**Who found it.** An outside test of the fixes to the server and the filters.

**How it showed.** A link pointed at a wrong list for 1.3 s. When a sound list came 20 s later, the wrong one was served first, for 3 s.

**Cause.** The watcher keeps a settling file open, and did not let go of it when the name led to the judged file again.

**Fix.** It now closes the file at that point.

**Cost.** None.

**Test.** `test_a_stock_list_that_was_withdrawn_as_it_settled_is_never_taken`.
