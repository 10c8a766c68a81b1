# jh9: `follow` crashed while two stores restarted

**Who found it.** An outside test of the core under faults.

**How it showed.** It exited 1 with an `AttributeError`.

**Cause.** Its handler of a loss used a tip that the follower did not have yet.

**Fix.** The handler reads the tip itself, and an outage no longer reaches it.

**Cost.** None.

**Test.** `test_no_command_drops_anything_or_answers_wrongly_while_stores_are_away`.
