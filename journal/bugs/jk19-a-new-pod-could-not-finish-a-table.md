# jk19: a new pod could not finish a table whose exclusions had grown

**Who found it.** An outside test of the connectors.

**How it showed.** Each repeat exited 1 for six hours.

**Cause.** A writer's death showed only on its own machine.

**Fix.** A table is written in its command's turn, so a writer that no longer leads is stopped.

**Cost.** The repeat waits for the dead command's lease, for up to a minute.

**Test.** `test_another_machine_begins_a_killed_table_again_once_its_turn_has_lapsed`.
