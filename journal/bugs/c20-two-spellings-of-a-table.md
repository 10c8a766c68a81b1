# c20: a table that was listed under two spellings was read twice

**Found by** a tester of the clients and connectors, as a lead.

**How it showed.** `a.parquet` and `./a.parquet` in one graph doubled its rows.

**Cause.** The names were compared as given.

**Fix.** They are compared in their one canonical spelling. A file that is listed beside its own folder is still read both times, as the list asks.

**Test.** `test_a_table_is_not_read_twice_under_two_spellings`.

**Cost.** None.
