# k4: an open reader kept the stores that it began with

**Who found it.** A tester of the core.

**How it showed.** Three stores were replaced in turn, as the runbook says. A reader that had stayed open then reached none.

**The cause.** It read `cluster.toml` once.

**The fix.** It reads it every ten seconds, and makes new clients if it has changed.

**The test.** `test_an_open_reader_follows_the_stores_to_their_new_machines`.

**The cost.** That read. The old clients stay until the reader is closed.
