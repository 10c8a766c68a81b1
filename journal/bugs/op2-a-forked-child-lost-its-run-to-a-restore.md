# op2: a forked child lost its run to a restore

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `restore`, the child of an open reader got `NodesLostError`, while the parent read on.

**Cause.** The child opened the home again by its name, and got the restored generation. So did a table.

**Fix.** Both use the reader's generation. A table is then refused, since that generation's catalog has ended.

**Cost.** None.

**Test.** `tests/reading/test_after_a_restore.py`.
