# r22: with no cluster, queued runs went in any order

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Four sound nights waited behind a long one, and some were overtaken and held.

**Cause.** That of [g3](g3-a-later-night-overtakes.md).

**Fix.** That of g3.

**Test.** `test_processes_that_share_a_home_take_turns`, which used to accept either order, and now demands the chain.

**Cost.** That of g3.
