# jp11: one empty file stopped every step

**Who found it.** An outside test of the inputs, and another of the clients (jc14).

**How it showed.** So did a `.tmp`, a backup or a broken link.

**Cause.** The listing raised an error for the whole table.

**Fix.** A follower's listing gives such a file a flaw, and goes on.

**Cost.** None.

**Test.** `test_leftovers_are_named_and_stop_no_step`.
