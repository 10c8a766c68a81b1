# ju8: an edit of graph.toml made `follow` count the window twice

**Who found it.** An outside test of two weeks of the teams' work.

**How it showed.** A new `weight` laid the whole window over the night again.

**Cause.** The table got a new key, and its rows new hashes.

**Fix.** The roster records how each table was read. No step is taken while one is read otherwise. A file of tables that is half written no longer ends the follower.

**Cost.** `follow` now needs its night's `csv_*` options too.

**Test.** `test_no_step_is_taken_while_a_table_is_read_in_another_way`.
