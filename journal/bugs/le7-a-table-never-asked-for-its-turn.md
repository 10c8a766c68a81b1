# le7: a table never asked for its turn

**Who found it.** An outside test left it as a lead. It was then reproduced within one process, not on a cluster.

**How it showed.** An idle driver did not give way to a waiting table.

**Cause.** Only a run asked for the turn.

**Fix.** A table asks too. Two leads beside it were not tried on Ray: that an engine which gives way is closed twice, which the code confirms, and that a command is silent for 100 s while all workers are paused.

**Cost.** One commit, after five seconds of waiting.

**Test.** `test_a_table_asks_for_the_turn_that_another_command_has`
