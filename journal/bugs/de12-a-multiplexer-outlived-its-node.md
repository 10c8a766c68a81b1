# de12: a multiplexer outlived its node

**Who found it.** An outside reading of the code, then shown on real processes.

**How it showed.** After its fork server had been killed, it stayed, with the node's key.

**Cause.** Only the fork server ended it.

**Fix.** It dies with its parent, as in dr6.

**Cost.** None.

**Test.** `test_a_multiplexer_ends_with_its_fork_server`.
