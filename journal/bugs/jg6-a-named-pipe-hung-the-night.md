# jg6: a named pipe in the lake hung the night and the follower

**Who found it.** An outside test of the guards.

**How it showed.** Both blocked as they opened a pipe called `_metadata`.

**Cause.** It was listed as a file of no bytes.

**Fix.** Only regular files are listed.

**Cost.** None.

**Test.** `test_leftovers_are_named_and_stop_no_step`.
